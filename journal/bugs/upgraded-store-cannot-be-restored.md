# After an upgrade, a backup that passed its replay could not be restored

**Fixed.** Found by an independent check of the operator's tools.

## How it showed

A restore from the new shared store ended with "running it gives another hash", as long as one kernel had taken no checkpoint since the upgrade.

## Cause

Without a checkpoint, a restore began at batch 0, whereas a replay converts again at the seam.

## Fix

The restore converts again too. Sending the converted checkpoint to the store would not have mended the stores that exist.

## Test

`an_export_that_was_cut_under_load_can_be_restored` also restores its export without checkpoints.

## Cost

Such a restore takes one more conversion for each replica.
