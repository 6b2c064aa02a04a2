# One node with a full disk stopped all healing

Reproduction: `one-full-disk-stops-healing`

Found by the review of `72f2b53`.

## How it showed

A newcomer whose disk was short of room was given a replica, and never finished fetching it. Another node then died, and none of its replicas was rebuilt,
though other nodes were free.

## Cause

The steward assumed that a move ends while its node is up. The newcomer was the emptiest node, so every kernel waited for it to be free. Two such moves
used up the ration as well, and a kernel that was moving was not healed.

## Fix

A move that outlasts the grace is overdue. It no longer counts towards the ration, its node is passed over as a home, and its kernel's other replicas are
healed without waiting for it. That holds whatever has stopped the move. A node also reports when its disk is short of room. It is then no home, until it has had room for
as long as the grace, and a replica that is on its way there goes elsewhere.

To give up every overdue move was rejected on paper. The copy of a long history is overdue too, and would start again for ever. A move to a node that hangs
without a full disk was left for later.

## Test

Among the control plane's scenarios, `newcomers_that_never_finish_a_copy_hold_up_no_healing` and `a_replica_that_fills_its_new_home_goes_elsewhere`. Both fail without the fix.

## Cost

A node's answer to a survey has one more field. Where copies take longer than the grace, more than the ration of them can be under way, though never two into one node.
A node that has been short of room is given no replica for the length of the grace.

## Independent check

The reproduction no longer shows it (run). Overlapping moves were only read. They change what is wanted, and a kernel still changes its voters through one joint step at a time, once
every learner holds the history. So no way to lose a majority or a last copy was found.

But a kernel with a hung newcomer was healed only on the map. No learner is promoted until all are ready, so its dead member was never replaced as a voter. A copy that
has outlasted the loss of another replica of its kernel is now begun again elsewhere, and its node is no home for the length of the grace. That costs a copy that is merely long one new start for each loss.
`a_newcomer_that_hangs_keeps_no_other_from_getting_its_vote` failed without that. To compare the times of two copies was tried first, and does nothing when it is the leaver that dies.
That rule missed a copy that hangs after the loss, or under a new steward, and has been replaced: see [hung-copy-waits](hung-copy-waits.md).
