# Intact files did not come back from a folder that had been set aside

Reproduction: none but the tests. It was found in an independent check of [unlistable-folder-stops-node](unlistable-folder-stops-node.md).

## How it showed

One file's inode was on a bad sector. Its folder was set aside, and none of the other files ever came back. A replica without peers so lost its whole history, or its checkpoint as well.
And segments that a start did move back stayed in `given-up/` unless the replica had a kernel. So a former member never handed them on, and a replica could not make its checkpoint from them.

## Cause

A list failed as a whole at the first bad inode, also when it served to get files back. Segments were tried again only along with the scrub.

## Fix

The same start that sets a folder aside moves back every file whose inode can be read. An archive tries its unread segments again whether it has a kernel or not.

## Test

`sweep::tests::one_bad_inode_costs_no_other_file` and `read_errors::segments_come_back_for_a_former_member_and_for_a_replica_that_has_lost_its_checkpoint`. Both failed without the fix.
The first uses real folders and a stand-in for the bad inode.

## Cost

Each start waits 0.6 s for each folder that was set aside and still has an error.

## Independent check

If the bad inode was the manifest's own, the segments still stayed away, since only those up to the kept checkpoint were tried again. A replica without peers then never loaded, though its whole history was intact.
One that must load with no manifest and no other member now takes back each segment that contradicts none of its own, and the replay checks them all.
`read_errors::a_lone_replica_that_has_lost_its_manifest_replays_the_segments_that_were_set_aside` was seen to fail without that. No format or message has changed.

That change was read in turn, and nothing was run. A segment of another past that it takes back cannot be loaded after the true ones, since it does not join them.

A manifest that was there but could not be read still kept the segments away for good. Such a replica now takes back those up to the start of its log, which is all that it needs. The later ones stay away, since the manifest may yet
show that they were given up. `read_errors::so_does_one_that_cannot_read_its_manifest_as_far_as_it_must` was seen to fail without that.
