# A crash left log files that nothing ever freed

**Fixed.** Found by an independent check of the core.

## How it showed

After 25 kills under load, a node's log took 612 MiB, and its peers' 161.

## Cause

A purge of raft-engine keeps its oldest files as spares and deletes later ones. At a start the engine skips all files before that gap, and never deletes them.

## Fix

A start deletes the files before the last gap of each queue, the spares' included, once the log has been found sound without them.

## Test

`spare_files_before_a_gap_are_freed_once_the_log_is_found_sound`.
