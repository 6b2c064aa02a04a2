# Size limits, and a leader that gets nowhere

**The problem.** Each limit was chosen beside the code that needed it, and nothing held it to the next. An independent review stopped a kernel
with bursts of ids of a megabyte. In a test, 200 of them made one message of 209,719,471 bytes, where a frame holds 64 MiB.

**Counting.** The leader added up the fields that it expected to be large, and missed ids, names, notes and revisions of the cluster map. Adding
those would have left the next new field to be missed. It now asks the encoder, which counts a payload without copying it. The door refuses what is
too large as well, because the kernel's own refusal comes only after the log and the network have carried it.

**The chain** is in [`sizes.rs`](../crates/node/src/sizes.rs), with assertions. Writing it down showed three more gaps:

| Gap | Now |
|---|---|
| `--batch-bytes` could be larger than a frame | At most 16 MiB |
| An answer larger than a frame was dropped, and its reader timed out | 413, with the node that can answer it directly |
| The writes that queue behind a slow sync could pass the 2 GiB that the log's engine takes at once. This is from reading, and was not reproduced | A sync takes about 256 MiB |

**Stepping down.** To step down whenever the gate stands still would be simplest, but where the replicas disagree on a hash, or all compile one
module, the next leader does no better. So a leader steps down only if its followers save nothing more, or have run what it has not. Any entry
that any follower saves counts as progress, so one that catches up from far behind is not interrupted. The leader also disowns what it did not commit,
as one does that wakes from suspension. Otherwise its longer log would win it the next election.

A replica whose leader refuses input reports `catching_up`, with the reason, as one of a shut kernel does. A state of its own would have said
no more than the reason, and every client, alert and dashboard would have had to learn it.

**A task's undo calls.** A checkpoint's piece holds at least one whole record, and a task is one record. A task could register 4,096 undo calls of 1 MiB each,
over many cranks, while a piece cannot be read back beyond 1 GiB. They are now limited to 16 MiB together.
