# Lists of tasks stopped a kernel

**Fixed.** It was shown by an independent check of the guards. Beside 100,000 tasks, one firm's lists made leaders step down.

- **The cause.** They ran with no turn and no fuel.
- **The fix.** They take turns as views do, and `Sender::of_view` names every kind of query.
- **The test.** `a_reader_does_not_wait_for_a_burst_of_lists_of_tasks`.
- **The cost.** One list still looks at every task.
