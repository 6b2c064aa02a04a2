# `crank trace --key` denied a request of format 5 or 6

- **Found by** an independent check of the operator's tools.
- **Cause.** It searched the batches of format 7, and not the segments that those wrap.
- **Fix.** It unwraps them (`storage/src/older.rs`), and asks the old program for a period that ends in that format.
- **Test.** `a_task_of_format_5_ends_after_three_upgrades_and_the_whole_history_replays`.
