# After a forced recovery, the manual's first repair of a lost call makes its transfer a second time, and is not refused

**Open.** An independent check of the operator's tools found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/operator/repair-repeats-transfer.py) is expected to fail.

After a forced recovery, the manual's first repair of a lost call makes its transfer a second time, and is not refused.

A desk on kernel 1 calls a deal on kernel 0, which moves 5 between two firms on kernel 1. Kernel 0 loses those batches. The operator finds the incident "what it did there is gone", and
makes that exact call again. docs/operations/recovery.md says: "On that first attempt, what it had already passed on is not run twice". But the payer has now paid 10.
In the control the deal moves the 5 by two ordinary calls, and they are recognised.

Promises: N145 and N147. Takes: a forced recovery, and an app that uses `ctx.transfer`.
Cause: crates/kernel/src/recovery/lost_work.rs, `list_orphaned`, keeps no lineage for a message of the escrow, and a transfer's sides are such messages. So they are never recognised.
`may_repeat` in commands/remedy.rs still takes the repair for one that will be.
