# A repeated 202 names another batch after a restart

**Open.** An independent check of the clients found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/clients/k84-repeated-202-moves.py) is expected to fail.

K84. A call that still runs is repeated under its key after a restart. Its 202 has the same `request` as at first, but another `batch` and `hash`.
Promise: D6 (a key has one answer, with request, batch and hash, on every node and after any restart).
Takes: a clean restart of the nodes.
Cause: crates/node/src/replica/leader/intake.rs answers with the batch of the repeat unless the first one's hash is still in memory (crates/node/src/node.rs).
