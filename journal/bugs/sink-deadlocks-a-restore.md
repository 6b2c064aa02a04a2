# A sink deadlocks `pg_restore --single-transaction`

**Fixed.** An independent check of the sinks and clients found it. 14 of 40 restores were rolled back.

- **The cause.** The sink locks the cursor's table and then that of events, and the restore the other way round.
- **The fix.** A write takes its three tables at once, and gives up if one is in use. It so never waits while it holds one.
- **The test.** `a_sink_holds_no_table_while_it_waits_for_another`.
- **The cost.** A lock on those tables has the sink try again every second, where it waited.
