# A token that was signed offline by a fast clock outlived its principal's revocation

An independent check of the guards found it. **Fixed for a token that is used before its date.**

- **How it showed.** `crank token new --authority` on a machine five minutes ahead gave a token that `revoke --principal`, or a restore, did not end within those minutes.
- **The cause.** Those revoke by date, and such a token has its signer's.
- **The fix.** A node that is shown a token from over five seconds in the future asks the others for the time. If most agree, it notes the token's id in the map before it serves the request (`guard/early_token.rs`). Any revocation of its principal, or of all tokens, then ends it. A node whose own clock is slow ends none.
- **The cost.** Nobody knows such a token's age, so an earlier revocation ends it too, and it must be signed again by a right clock. An independent check met that after a restore, so every such refusal now says so. To spare it would let a token pass that was signed before the revocation. While the control plane is down, its requests wait for up to five seconds, twice a minute, and are then judged by its date.
- **The test.** `a_token_that_a_fast_clock_has_signed_is_revoked_with_its_principal_but_a_slow_node_ends_none`.
- **What no fix can reach.** A token that no node sees before its date has the very bytes of one that is signed at that date, which must work. Its id still revokes it. `a_revocation_ends_a_token_from_a_fast_clock_that_no_node_has_seen` is expected to fail.
