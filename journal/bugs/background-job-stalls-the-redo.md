# A job in the background stalled the redo

- **Found by** an independent check of recovery.
- **It showed** as seconds for each request that slept, while the cluster was sealed.
- **Cause.** The redo waited for the kernels to come to rest, which such a job never does.
- **Fix.** [Each step waits for its turn](../redo-by-steps.md), so a job has only the steps that it had.
- **Test.** `redo_steps::a_job_that_never_ends_has_only_the_steps_that_it_had` in `kernel/tests/kernel`.
- **Cost.** None.
