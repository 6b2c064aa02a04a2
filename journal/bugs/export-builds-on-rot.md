# A second export built on a damaged file of the first

**Fixed.** Found by an independent check of backups and upgrades.

## How it showed

It exited with 0, and the backup could not be restored.

## Cause

A file was reused by its name alone.

## Fix

Every file of the earlier export is read and compared with its hash. A damaged one counts as absent.

## Test

`a_second_export_replaces_any_file_of_the_first_that_has_rotted`.

## Cost

Each export reads all that its destination holds.
