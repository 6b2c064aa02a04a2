# Many retractions stopped a sink

**Found by** an independent check of the clients.

**How it showed.** With 20 ms to the database, 20,002 retractions never ended within the limit.

**Cause.** Two round trips for each, in a batch that never shrank.

**Fix.** They are prepared once and sent without waiting, ahead of the batch's additions unless they are about one of those.

**Test.** `sink/src/postgres/rounds.rs`, and the test of `sink/src/batch.rs`. No test has a distant database.
