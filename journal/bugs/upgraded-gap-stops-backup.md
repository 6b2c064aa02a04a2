# After `crank upgrade --accept-gaps`, the shared store lacked every call since the last checkpoint

**Fixed.** An independent check of upgrades found it. It broke D117.

**Cause.** The converted history did not say that it has a gap. So the new replicas did not count those batches as lost, [as they do after a restore](restored-gap-stops-backup-and-feeds.md), and their uploaders waited for batch 1.
An uploader that has given up on a gap sent later segments, but never the batches since the last one.

**Fix.** The history says so. And the latest batches are sent past any gap, which also serves a store that is added later.

**Test.** `a_secure_folder_with_a_gap_in_its_history_is_upgraded_once_that_is_accepted` now waits for the store to have a later batch, and failed with the first half alone. The reproduction covers that half.

**Cost.** None. If the lost segment is the newest, nothing later can be restored before the next checkpoint, and an export says so.
