# After a recovery, tables counted a request up to six times, and traces stopped at a sleep

- **Found by** an independent check of the operator's tools.
- **It showed** as several rows that had `answered` one request, some `failed` though it stood, and no row for a revoked one. The trace of a redone workflow had no outcome.
- **Causes.** Each try of a redo was an ordinary row, and an outcome that is only given has no delivery. A step that waited for its turn was not marked as held back, so the trace took that crank for its delivery.
- **Fix.** Only the last try names its request (`tables/tries.rs`), and a given outcome has a row with no `delivery`. The waiting step is marked. A request from before a checkpoint is also sought in the batches that were given up.
- **Tests.** All of `audit/tests/explain/stories.rs` now runs on recovered histories too.
- **Cost.** Each thread that meets a redo reads the rest of it once more.
