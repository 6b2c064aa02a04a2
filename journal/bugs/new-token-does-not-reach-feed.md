# A Rust client with a new token was told that its token had expired

**Fixed.** An independent check of the clients found it.

- **The cause.** A feed took the 401 that ended its old stream for final. A link repeated its last refusal until it had connected again.
- **The fix.** Each stream remembers the token that opened it. A refusal of a token that has been replaced since leads to another attempt.
- **The test.** `a_client_with_a_new_token_hears_nothing_of_the_old_one`. Without the fix, its feed failed with `token_revoked`.
- **The cost.** None.
