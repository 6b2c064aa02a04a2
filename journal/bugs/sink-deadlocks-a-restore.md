# A sink deadlocks `pg_restore --single-transaction`

**Open.** An independent check of the sinks and clients found it. 14 of 40 restores were rolled back.

- **The cause.** The sink locks the cursor's table and then that of events, and the restore the other way round.
