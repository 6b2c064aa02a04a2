# A second recovery installed a history without its redo

- **Found by** an independent check of recovery.
- **It showed** when its cut lay before an earlier recovery. The report counted the requests as redone, and all were gone.
- **Cause.** Nothing compared what was installed with what had been reported.
- **Fix.** The new history is restored as on a node before the seal, and must end at the redo's batch and hash. A cut never lies amid an earlier recovery's own batches.
- **Test.** `recoveries` in `audit/tests/replay`, and `nor_does_it_in_a_second_recovery` in `oracle/tests/recovery.rs`.
- **Cost.** One more load of each kernel.
