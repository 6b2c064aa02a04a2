# After one 503, a server's true 409 ("the seat is taken") is retried until the timeout, and the request stalls

**Fixed.** An independent check of the clients found it. After one 503, a server's true 409 ended in `timeout`.

- **The cause.** A 409 to a repeat was always taken to say that an earlier attempt still runs.
- **The fix.** If the earlier attempts got only 503, a 409 that lasts until the timeout reaches the actor. The guide names the retry.
- **The test.** `a_conflict_that_lasts_is_heard_unless_an_attempt_may_still_run`.
- **The cost.** That 409 is heard only at the timeout, since some gateways say 503 of a request that they have passed on.
