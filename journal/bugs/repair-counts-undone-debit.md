# After a forced recovery, the manual's repair makes money: a debit that lost batches had undone is answered as if it still stood

**Open.** An independent check of the operator's tools found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/operator/repair-counts-undone-debit.py) is expected to fail.

After a forced recovery, the manual's repair makes money: a debit that lost batches had undone is answered as if it still stood.

An order on kernel 0 has a cashier charge a wallet on kernel 1, and then credits a shop. The shop is closed, so the order fails, and its undo refunds the wallet. Kernel 0 loses those batches.
The operator finds "what it did there is gone", and makes that exact call again. The charge is taken for a repeat: it is not run, and is answered with its first success. The shop is credited, and the repair ends well.
The wallet has 100 and the shop 5, where there were 100 in all. In the control the order charges the wallet itself. The kernel then sees that it may have undone that, and credits nobody.

Promises: N144, N145 and B3. Takes: a forced recovery that loses a failed request whose change was made two calls deep.
Cause: crates/kernel/src/recovery/lost_work.rs, `list_orphaned`, doubts a call's result only if the same task made a later call ("A later call of the same task may have undone this one").
Since format 6, undos are handed up, and are sent by a caller's task.
