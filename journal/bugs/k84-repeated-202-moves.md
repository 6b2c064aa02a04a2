# A repeated 202 names another batch after a restart

**Fixed in part.** An independent check of the clients found it.

K84. A call that still runs is repeated under its key after a restart. Its 202 has the same `request` as at first, but another `batch` and `hash`.
Promise: D6 (a key has one answer, with request, batch and hash, on every node and after any restart).
Takes: a clean restart of the nodes.
Cause: crates/node/src/replica/leader/intake.rs answers with the batch of the repeat unless the first one's hash is still in memory (crates/node/src/node.rs).

## Fix

If a leader's 202 names the batch of the repeat, the door takes the first batch's hash from the index (`first_receipt.rs`), for plain calls and for lines of a batch.

## Test

`a_running_call_keeps_its_receipt_through_a_restart` in `crates/cli/tests/cluster/keys.rs`.

## Cost

One look-up for each repeat of an old running call. If no index answers within 1.5 s, the 202 still names the repeat's batch, which is a true receipt but another one.
