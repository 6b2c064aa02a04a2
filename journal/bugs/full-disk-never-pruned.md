# A disk that was quite full was not pruned when the shared store returned

Reproduction: `full-disk-never-pruned`

Found by the review of `72f2b53`.

## How it showed

All history was sent and none deleted, and the node refused input although there was room to prune again.

## Cause

Pruning first writes how far the store has come. If that found no room, the archive was not told again until there was a new segment.

A second cause came with the fix of [shared-folder-away](shared-folder-away.md). Nothing is pruned until the map names the store, and a store that has been away since the founding is not named yet.
The control kernel refused that change like any input, since the disk was short of room.

## Fix

The fix of [pruned-on-old-comparison](pruned-on-old-comparison.md) removed the first: the courier tells its archive in every round in which some segment is due.
The reproduction still showed. Now the control kernel takes input while disks are short of room, as long as they take its writes.

## Test

`only_the_map_changes_while_disks_are_short_of_room`. With the fix taken out, that failed. `a_disk_that_was_too_full_to_prune_is_pruned_once_it_has_room`, since replaced by `a_disk_that_stays_full_is_pruned_and_notes_that_once_it_has_room`, guards the first cause, and was not run against the code from before. The reproduction no longer shows the bug.

## Cost

On disks that take no write at all, a change of the map may at first end as `unknown`, where it was `refused`.

## The rest of it

While not one block was free, still nothing was pruned, since the note came first. Now the segments go even if the note finds no room, and it is written afterwards, or at a later tick. A replica that stops
in between learns from its peers or its courier what the store holds. `a_disk_without_a_free_block_is_pruned_until_there_is_room_to_say_so` and
`a_disk_that_stays_full_is_pruned_and_notes_that_once_it_has_room` failed without that. The second replaces the test that guarded the first cause, which demanded that a full disk is not pruned.

Nothing is deleted before the map names the store, on any disk. So a store that has been away since the founding frees no room until most of the control kernel's disks take one write.

## Independent check

The change was read, and nothing was run. It lifts only the control kernel's refusal of input, and no write is confirmed any sooner. No fault was found.

The pruning of a disk without a free block was read later. It deletes only what was just read back from the store, so a note that is never written loses nothing. To wait until the map names the store costs only room.
