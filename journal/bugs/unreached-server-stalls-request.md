# A short call to a server that could not be reached stalled its request

**Fixed.** An independent check of outside calls found it.

- **The cause.** A timeout under 3 s ran out before the attempt to connect did, and that counted as a lost answer.
- **The fix.** The request's body tells when it has a connection. An attempt that has none at its deadline is [dropped as unsent](late-connection-sends-timed-out-call.md).
- **The test.** `a_short_call_that_gets_no_connection_is_unsent`.
- **The cost.** None.
