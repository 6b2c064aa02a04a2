# A sink stayed with a standby of Postgres

**Found by** an independent check that replayed other systems' bug reports.

**How it showed.** After a failover it retried the first host for ever.

**Cause.** It did not ask for a server that can write.

**Fix.** It always does.

**Test.** `sink/src/postgres/address.rs`, `of_several_servers_it_takes_one_that_can_write`.

**Cost.** One more round trip for each connection.
