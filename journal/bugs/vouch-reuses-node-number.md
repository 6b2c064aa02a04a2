# After a vouch for the control kernel, a node's number was given out again

Reproduction: `vouch-reuses-node-number`

Found by the review of `72f2b53`.

## How it showed

A node joined, and was down when the control kernel lost the batch that had admitted it. The next newcomer got the same number, and both ran.

## Cause

A newcomer gets the number after the highest in the map, and the map had gone back.

## Fix

A registry that is reopened skips a thousand numbers. A node whose entry was not written again in the new era lists itself again, so that the
replicas which it may hold stay in use. Should more than a thousand admissions be lost, [the earlier disk is barred](two-machines-one-node.md).

## Test

`a_node_that_joined_in_lost_batches_keeps_its_number_and_is_listed_again`, among the control plane's scenarios. It was seen to fail without the skip.

## Cost

Nodes that join after such a vouch have numbers of 13 digits.

## Independent check

The reproduction was run again, and is gone. But a number was still given out twice if the control kernel was reopened a second time by nodes
that had heard nothing of the first, since both skipped to the same number. The skip now also goes to a thousand times the era, which is the time of the vouch in
seconds. `two_reopenings_of_one_map_give_out_different_numbers` was seen to fail without that. Two such vouches in one second, by the nodes' clocks, still share their numbers, and the earlier disk is then barred, as above.

A second check found that such numbers [made peers crash](long-node-number-stops-peers.md), which is fixed. A newcomer now serves in an open and in a secure cluster. A search of the
sources found no other place that narrows a node's number. The numbers are exact in JavaScript, but the console was not run. They push their rows in `crank status` out of line.
