# Lists of tasks stopped a kernel

**Fixed.** It was shown by an independent check of the guards. Beside 100,000 tasks, one firm's lists made leaders step down. A later check of the limits found that one list beside 200,000 waiting transfers held its kernel for 0.7 s.

- **The cause.** Lists ran with no turn and no fuel. Each page also read every task and every open transaction, and the search for its callees every waiting message. So did an actor's details,
  the question which commits a list must wait for, a pause, and each look at a silent kernel.
- **The fix.** They take turns as views do, and `Sender::of_view` names every kind of query. All those searches now use an index, which is built when it is first needed (`collections/lazy_index.rs`).
- **The tests.** `a_reader_does_not_wait_for_a_burst_of_lists_of_tasks`, and `lists::a_page_of_tasks_and_its_callees_cost_the_same_beside_any_backlog`.
- **Measured.** A page of tasks took 3 to 4 ms, beside 2,000 waiting transfers and beside 150,000.
- **The cost.** The first of a series still passes over the table once. To keep the indexes up at all times would slow every trade.
- **What is left.** A list of actors looks at every actor, a close at all that is in flight, and the search for callees at every call to the outside.
