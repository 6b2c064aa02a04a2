# A node did not stop while it was restoring

Reproduction: none but the test.

Found by an independent check of [restore-hangs](restore-hangs.md).

## How it showed

SIGTERM and SIGINT had no effect until the restore was done, which can take hours.

## Cause

The node had taken over both signals, and looked at them only before and after the restore.

## Fix

During a restore, either signal ends the process. The next start begins again, as after a crash.

## Test

`restores::a_node_that_is_restoring_stops_when_it_is_told_to`, whose export has a pipe in the place of a segment.
It hung with the fix taken out.

## Cost

None.

## Independent check

The code was read and its test was run. Nothing was found.
