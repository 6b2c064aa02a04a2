# A node was removed while it had the only copy of some history

Reproduction: none but the tests. It was found in an independent check of [gap-stops-healing](gap-stops-healing.md).

## How it showed

A kernel's history had a gap, so the member that left was not dismissed and kept its data. The removal of its node ended all the same, in the toy cluster. A removed node stops and can never
come back, and its operator is told to empty its folder.

Two siblings showed in the simulator. After a second move nobody asked the first former member any more, so its segment was not handed on when it could be read again. And a former member
whose checkpoint was older than a lost segment said that it had yet to archive that one. The leader believed it, and never served or cut its log again.

## Cause

The map forgot a node as soon as it was voted out. The leader fetched only from those that the last change had removed, and took them for replicas that catch up.

## Fix

A group in the map names its `former` members until most of its replicas have a history without a gap. The steward also adds a node that still has a replica when a gap appears later.
Such a node stays `removing`, whether it is up or down. `crank nodes remove` fails after 30 s and says why. The leader fetches from everybody who asks in vain to be dismissed, and
its archive is told which of its peers have left.

## Test

The scenarios in `former_members.rs`, of which the first two failed without the fix. The stories `gaps::a_former_member_hands_a_segment_on_however_often_the_kernel_has_moved_since` and
`gaps::a_former_member_that_left_before_a_lost_segment_was_cut_is_not_waited_for` failed without theirs.
`a_node_is_not_removed_until_it_has_handed_on_a_segment_that_only_it_has` does it with real processes.

## Cost

A group in the map has one more field, which changes the format and the protocol, and `/v1/cluster` shows it. While a kernel has a gap that nobody can fill, each node that leaves it
can only be removed with `--force`, which waits for no history.

## Independent check

A drain did not wait, and a removal could fail on a healthy cluster: see [drain-ends-before-handover](drain-ends-before-handover.md). By reading, the steward holds up no node while most replicas have their history, and an expulsion is never held up.
