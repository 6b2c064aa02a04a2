# A node that restarted often never freed a log file

Reproduction: `log-files-never-freed`

Found by the review of `72f2b53`.

## How it showed

Dead log files filled the disk. The node then took no input, so it wrote nothing and never freed them.

## Cause

The engine moves a quiet kernel's long log out of an old file only in the tenth purge that finds it there, and counts them in memory. Only writes brought on a purge.

## Fix

The first purge after a start is repeated until such logs have moved. So is one after a write that found no room, and one every five seconds while the disk is short of room.

## Test

`a_node_that_restarts_often_frees_its_files`. With the fix taken out, that failed. The timer for a disk that is short has no test. The reproduction no longer shows the bug.

## Cost

At those times, entries that were about to be cut may be written twice.

## Independent check

The change was read, and nothing was run. It only repeats the engine's own purge, and takes the lock for each. No fault was found.
