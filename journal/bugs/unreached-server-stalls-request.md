# A short call to a server that could not be reached stalled its request

**Fixed.** An independent check of outside calls found it.

- **The cause.** A timeout under 3 s ran out before the attempt to connect did, and that counted as a lost answer.
- **The fix.** The request's body tells when it has a connection. Until then, the attempt goes on to its own end, which says that it is unsent.
- **The test.** `a_short_call_that_gets_no_connection_is_unsent`.
- **The cost.** Such a call ends up to 3 s after its timeout.
