# A slow trigger stopped a sink

**Found by** an independent check of the clients.

**How it showed.** With 20 ms a row, a backlog was never copied.

**Cause.** Every batch of a backlog had 8 MiB, and 60 s.

**Fix.** Batches begin at 64 KiB, grow fourfold after a write of under 5 s, and shrink as much after one that fails after 20 s.

**Test.** `sink/src/batch.rs`, `batches_come_to_fit_any_destination`.

**Cost.** A few small batches at each start.
