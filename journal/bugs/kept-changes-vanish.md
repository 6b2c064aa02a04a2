# What a failed workflow had kept vanished in a recovery

- **Found by** an independent check of recovery.
- **It showed** for any request beyond the cut that used `keep_on_failure`.
- **Cause.** A request that had failed was taken to have had no effect, and was not run again.
- **Fix.** Only a step that really left nothing is passed over. All others run again, whatever their request's answer.
- **Test.** `redo_effects::what_a_failed_workflow_has_kept_stands` in `kernel/tests/kernel`.
- **Cost.** None.
