# A folder that could not be listed stopped its node at every start

Reproduction: none but the tests. It is what was left of [bad-sector-crash-loop](bad-sector-crash-loop.md).

Who found it is not recorded.

## How it showed

An archive whose store failed to list `history/` returned the error that stops a node. So did the sweep of drafts at a start. A read error in the first copy of the map or of the identity
stopped it too, though the second was intact.

## Cause

Only a failed read of an archive's file was taken for damage.

## Fix

To take the folder for empty would be wrong: an erasure would pass over last copies, and what is fetched again would be written to the same bad folder.

At a start, a folder that fails three times is renamed `NAME.unlistable-N` (`storage/src/sweep.rs`), and the peers fill a new one. That goes for the kernel's folder too. Each later start moves back
what it can list by then. Segments come back as [unread ones](unread-segment-erased.md) do, only if they join the history, and now up to 64 at a time.
While the node runs, an archive that cannot list its history waits and erases none of it, and the other lists are done without. The map and the identity are read from their second copies.

## Test

`read_errors::a_folder_that_cannot_be_listed_does_not_stop_the_node` was expected to fail. It now passes, for five folders. `segments_that_can_be_read_again_come_back_together` and
`a_copy_of_the_map_on_a_bad_sector_is_passed_over_but_not_taken_for_none` failed without their fixes. The test in `sweep.rs` uses real folders, and
`a_history_that_cannot_be_listed_is_set_aside_at_a_start_and_fetched_again` real processes.

## Cost

A start looks at each file's inode. A write to such a folder still stops the node, once. A replica without peers lacks what was moved aside until its next start after the error has passed.

## Independent check

Intact files could stay away for good: see [set-aside-files-stay-away](set-aside-files-stay-away.md). The rest was only read. Votes rest on the log, which is not in that folder. A replica that has lost its checkpoint
so does not answer until it has one that its log goes on from, in a group of one too, and a halt is still in the log. A write that fails stops a node in any folder, as it is meant to, and the next start gets past it.
