# A second recovery listed requests with no actor or key

- **Found by** an independent check of the design.
- **It showed** for a request that the first had redone, and that still waited.
- **Cause.** The search for its call did not look into echoes.
- **Fix.** `redo/src/finder.rs` does.
- **Test.** None of its own.
- **Cost.** None.
