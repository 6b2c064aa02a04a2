# Requests were redone on a later release

- **Found by** an independent check of recovery.
- **It showed** when a deploy lay beyond the cut, and the two versions did different things.
- **Cause.** The redo gave every kernel a release as soon as one had it.
- **Fix.** Each kernel takes it at its first moment. A part of a transaction that ran on the module before is told so.
- **Test.** `redo_steps::each_step_runs_on_the_release_that_it_first_ran_on` in `kernel/tests/kernel`.
- **Cost.** None.
