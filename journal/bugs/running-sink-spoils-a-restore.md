# A running sink spoiled a restore of its database

**Found by** an independent check that replayed other systems' bug reports.

**How it showed.** It created its tables in the empty database, so `pg_restore` failed and events were skipped.

**Cause.** The tables were created at any reconnection.

**Fix.** A sink that has had a cursor never begins again. It waits while the database, a table or a key is missing, since `pg_restore` adds keys last. A sink that is *started* on the empty database cannot know, and still begins anew.

**Test.** `cli/tests/cluster/sinks/setbacks.rs`, `a_running_sink_waits_while_its_database_is_restored`.

**Cost.** If the tables are dropped for good, it says so every second until it is started again.
