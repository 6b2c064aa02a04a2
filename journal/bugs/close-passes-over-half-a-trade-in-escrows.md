# A close passed with half of a trade in the escrows

- **Found by** an independent check of closes and audits.
- **It showed** when a transaction debited an escrow and wrote an actor on another kernel, where a workflow waited to make the credit. The next close then failed.
- **Cause.** Each kernel decided alone whether the transaction counts towards the imbalance, by its own waiters.
- **Fix.** A part says with its reply that it may wake a task. The root decides for all parts, so all count or none. A task that begins to wait after the vote comes after the transaction, like one that begins after the commit.
- **Test.** `so_does_a_transaction_that_wakes_a_task_on_another_kernel` in `kernel/tests/kernel/closes.rs`.
- **Cost.** One look at the write set for each reply, and only while the kernel has any waiter.
