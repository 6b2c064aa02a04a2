# A replica halts for a divergence that was repaired long before

**Fixed.** Found by an independent check of the core.

## How it showed

A replica halted for a divergence that was repaired long before. It took a log that had lost its end, back to between the halt and the repair, and a damaged manifest.

## Cause

The shortened log had the halt again, and only the manifest was asked whether a repair had followed.

## Fix

The history is asked too. A halted replica writes no segment, so one from beyond the log shows a repair.

## Test

`the_history_shows_a_repair_when_the_manifest_is_damaged`.

## Cost

If the disk has no checkpoint or segment from after the repair, it looks like one that was never repaired. The replica then halts, which is the safe side.
