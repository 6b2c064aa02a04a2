# A sink writes before its table's triggers are restored

**Open.** An independent check of the sinks and clients found it. After `pg_restore` under a running sink, the table had 25 events and the user's trigger had counted 5.

- **The cause.** `lack` in `postgres/tables.rs` takes the keys for the restore's end. Postgres restores the constraints, then all indexes, then triggers, then grants.
