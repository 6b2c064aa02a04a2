# A sink writes before its table's triggers are restored

**Fixed.** An independent check of the sinks and clients found it. After `pg_restore` under a running sink, the table had 25 events and the user's trigger had counted 5.

- **The cause.** `lack` in `postgres/tables.rs` takes the keys for the restore's end. Postgres restores the constraints, then all indexes, then triggers, then grants.
- **The fix.** The sink keeps a materialized view beside its tables. Postgres fills those last of all, so each write first looks whether it is filled. To save the triggers' names with the cursor was weighed, but misses one that is added just before a dump.
- **The test.** `a_running_sink_writes_nothing_until_its_triggers_and_rights_are_restored`.
- **The cost.** Two questions to the catalog for each batch. Tables of an earlier release get no view, since one kept their older dumps from being restored with `--clean`, as a second check found. They are judged by their keys, as before. After separate dumps of schema and data, the sink says how to fill the view.
