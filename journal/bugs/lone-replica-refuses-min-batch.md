# When a kernel loses its majority, the replica that is left refuses `?min_batch=N` with 503, although it has long released batch N

**Open.** An independent check of the core found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/core/lone-replica-refuses-min-batch.py) is expected to fail.

When a kernel loses its majority, the replica that is left refuses `?min_batch=N` with 503, although it has long released batch N.

Only a follower of a kernel that was idle answers, which is the one case that the test has. The former leader never does, and nor does a follower of a kernel that was busy.
So in a real outage, or on the small side of a partition, nothing can be read. It lasts until the majority is back.

Promise: D36, "`?min_batch=N` lets any replica that has reached batch N answer" (docs/guide/http.md), and "a lone replica can answer it".
Takes: two of three nodes killed.
Cause: `Replica::can_read` in crates/node/src/replica/serve.rs. It needs `is_serving`, which is false for a leader that has stepped down (`leader_released` is None), and
`released >= committed`. Besides, a view runs on the last batch that was run, so `Gate::hold_answer` keeps it behind batches that can no longer be released.
