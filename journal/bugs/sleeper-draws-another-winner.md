# A workflow that was asleep at the cut drew other values

- **Found by** an independent check of recovery.
- **It showed** as another winner of a confirmed draw, with nothing listed.
- **Cause.** Its first values were handed over only at the time of its last run.
- **Fix.** [Each step waits for its turn](../redo-by-steps.md), which brings its time and seed.
- **Test.** `redo_steps::a_workflow_that_was_asleep_at_the_cut_draws_the_same` in `kernel/tests/kernel`.
- **Cost.** None.
