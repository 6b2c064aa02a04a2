# After `crank upgrade --accept-gaps`, the shared store lacked every call since the last checkpoint

**Fixed.** An independent check of upgrades found it. It broke D117.

**Cause.** The converted history did not say that it has a gap. So the new replicas did not count those batches as lost, [as they do after a restore](restored-gap-stops-backup-and-feeds.md), and their uploaders waited for batch 1.

**Fix.** It says so.

**Test.** `a_secure_folder_with_a_gap_in_its_history_is_upgraded_once_that_is_accepted` now waits for the store to have a later batch, and failed without the fix.

**Cost.** None.
