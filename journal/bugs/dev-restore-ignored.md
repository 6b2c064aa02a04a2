# A rehearsal of a restore passed without reading the export

**Fixed.** Found by an independent check of the operator's tools.

## How it showed

`crank dev --restore` in a used folder served the earlier cluster, though the export had no history files.

## Cause

Nodes restore only as they are founded, and `crank dev` did not compare the flag with its folder.

## Fix

The plan records the export's place and fingerprint, and `crank dev` refuses any other.

## Test

`a_rehearsal_in_a_folder_that_holds_another_cluster_is_refused`.

## Cost

A folder that an earlier build restored resumes only without `--restore`.
