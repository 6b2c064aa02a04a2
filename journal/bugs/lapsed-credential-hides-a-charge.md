# A charge is made, its answer is lost, and the repeat gets 401 since a credential has lapsed

**Fixed.** An independent check of the clients found it. A charge was made, its answer was lost, the repeat got 401, and the actor paid again. A 403 or a 422 did the same.

- **The cause.** Any status that is not retried was taken to speak for all attempts, though a server or its gateway may refuse before it looks at the key.
- **The fix.** After a lost answer, only a 2xx, 303 or 402 reaches the actor. Anything else is `timeout`. A 401, 403 or 407 does not hide an earlier 500 or 503 either.
- **The test.** `no_refusal_that_may_precede_a_look_at_the_key_hides_a_lost_answer`.
- **The cost.** A true refusal other than 402 is heard as `timeout` if an answer was lost or the leader changed.
