# A close signed 1,900 of 2,000 after a debit had woken a task

**Fixed.** An independent check of recovery and the close gave the lead.

- **How it showed.** A task waited for a condition and then credited. A call of one step debited, and made the condition true.
- **The cause.** That call was taken for a payment out, and a client's task that had had no effect was no suspect.
- **The fix.** A step is counted if it writes to an actor at which a task waits for a condition, and every task of an app is a suspect.
- **What is left.** A debit that only leaves a note in a field, which other work reads later, is a payment out followed by one in. Amounts that an app keeps in fields need not add up.
- **The test.** `a_debit_of_one_step_keeps_the_day_open_until_the_task_that_it_woke_has_credited`.
- **The cost.** A true payment of that shape needs `--accept-difference` while any work is unfinished.
