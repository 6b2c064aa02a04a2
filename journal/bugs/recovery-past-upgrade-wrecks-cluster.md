# A recovery that went back past an upgrade installed a broken history

- **Found by** an independent check of recoveries.
- **It showed** when one kernel lost all its disks after an upgrade, with no store or later export. The report was ordinary. Then nodes exited at every start, or trades were half applied.
- **Cause.** The other kernels' floors fell before the seam, which this build cannot run. Nothing refused that, and nothing loaded the export before the nodes set their folders aside.
- **Fix.** Such a floor is refused. Every export of a recovery is restored as on a node, and must end at the redo's batch and hash. The command does all of that once before it seals.
- **Test.** `recoveries::a_new_history_that_does_not_load_is_an_error_and_no_export` in `audit/tests/replay`.
- **Cost.** A recovery is worked out twice, once while the healthy kernels serve. Under the seal the redo runs once more, and the history is copied once more to a temporary folder.
