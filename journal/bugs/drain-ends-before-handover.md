# A drain ended while its node had the only copy of some history

Reproduction: none but the tests. It was found in an independent check of [removal-forgets-last-copy](removal-forgets-last-copy.md).

## How it showed

`crank nodes drain` said "drained" of a node that had the only copy of a segment, and an operator may empty such a node's disk.
`crank nodes remove` had the opposite fault, found by reading: after 30 s it spoke of a gap, even if a lone replica was only reading a long history, or one kernel after another was moving.

## Cause

Only a removal looked at a kernel's former members, and it had one clock for all kernels.

## Fix

Both commands wait until no kernel names their nodes as former members. They fail only if the same kernel's history has stood still for 30 s.
A replica that reads its history now shows how far it has come, as `history`.

## Test

`a_drain_does_not_end_until_its_node_has_handed_on_a_segment_that_only_it_has`, with real processes, and `a_handover_is_given_up_only_if_it_stands_still`. Both failed without the fix.

## Cost

While a kernel has a gap that nobody can fill, the drain of a node that leaves it is carried out, but the command fails and says why.

## Independent check

It was only read. A kernel names its former members in the same change of the map that ends its move, so a drain cannot end between the two, and a long copy does not count against the 30 s. No fault was found.
