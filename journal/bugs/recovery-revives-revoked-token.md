# A recovery revived a revoked token

**Fixed,** but for a promotion without a shared store (L29). An independent check of recovery found it. A token was revoked while one node of three was away, the other two disks were lost, and it worked again.

- **The cause.** Only the control kernel and the nodes' maps had revocations, and the recovery took the survivors' maps for whole.
- **The fix.** A revocation is confirmed only once the shared store has it, and a recovery reads those. If no store can be read and most of the control kernel's disks are lost, it revokes every token but the operator's own, and says so.
- **Other ways.** To revoke all tokens at every recovery would lock all clients out after a promotion, which promises to lose nothing.
- **The test.** `a_recovery_revives_no_token_that_was_revoked_while_its_survivor_was_away`.
- **The cost.** `crank token revoke` takes a write to the store. While that is down it exits with 1, though the token is refused.
