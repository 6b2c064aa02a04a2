# A group that shrank to one replica erased the last intact copy of a segment

Reproduction: none but the test. It was found in an independent check of [scrub-starved-by-checkpoints](scrub-starved-by-checkpoints.md).

## How it showed

A segment had rotted on the replica that was to stay, and the scrub had not come by. That replica said that its history was whole, which is what has the others dismissed and erased.
The test shows that report, and no move was run.

## Cause

A history counts as whole by the names of its files. In any other move a newcomer reads every segment, or several replicas stay.

## Fix

A replica that is left alone reads its whole history first, at 32 MiB a second, and dismisses nobody until then (`storage/src/archive/checking.rs`). What is damaged it fetches from the former members.
To report a shorter history meanwhile was tried first. The simulator then found logs that were cut beyond the histories that had been reported, and to hold the logs back would fill the memory.

## Test

`scrub::a_replica_that_is_left_alone_reads_its_history_before_it_calls_it_whole`, with and without a restart. It failed without the fix.

## Cost

The former members keep their data for as long as that takes, and `history` in the status falls meanwhile. The kernel's folder has a file `unchecked` until then.

## Independent check

The check could be cut short in two ways: see [shrink-check-cut-short](shrink-check-cut-short.md). A restart before or during it, and the order of its reports, were read and found sound.
