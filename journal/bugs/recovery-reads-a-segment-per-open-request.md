# A recovery read a whole segment for each open request

- **Found by** an independent check of the record.
- **It showed** as gigabytes for a few hundred waiting workflows.
- **Cause.** Each look-up of an old batch read its segment anew, and the request that it gave kept all of it in memory.
- **Fix.** The last segment is kept (`audit/src/recovery/old_batches.rs`), and only the batch is copied out.
- **Test.** None of its own.
- **Cost.** None.
