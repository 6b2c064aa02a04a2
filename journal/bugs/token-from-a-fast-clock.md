# A token that is signed offline by a fast clock outlives its principal's revocation

**Open.** An independent check of the guards found it. `crank token new --authority` on a machine five minutes ahead gives a token that `revoke --principal`, or a restore, does not end within those minutes. Its id still revokes it.

- **The cause.** Those revoke by date, and such a token has its signer's.
- **What stands in the way.** It has the very bytes of one that is signed five minutes later, which must work. So once that time has come, only a node that has seen it earlier can tell. Nodes could refuse it until then, which would show the operator the wrong clock. But a node whose own clock is slow would then refuse every new token.
- **The test.** `a_revocation_ends_a_token_from_a_fast_clock` is expected to fail.
