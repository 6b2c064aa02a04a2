# A sink left its settings in a pool's session

**Found by** an independent check that replayed other systems' bug reports.

**How it showed.** Behind PgBouncer another program lost its `serializable` default, and paid twice.

**Cause.** `set` for the session.

**Fix.** `set local`, and the isolation level in `begin`.

**Test.** `cli/tests/cluster/sinks/setbacks.rs`, `no_setting_outlasts_a_transaction`.

**Cost.** Two more round trips for each batch, with that of the writer's lock.
