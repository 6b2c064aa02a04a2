# A removed node could put a replaced disk back in its place

Reproduction: none but its test. It was found by an independent check of `removed-node-comes-back`.

## How it showed

A disk that knew of its successor took the place back when a removed node dialled it, and with a number of that caller's choice. Its successor would then have stopped.

## Cause

It waited for a call before it had anybody to ask, so any certificate of the cluster would do.

## Fix

It asks around about the caller, by the map on its disk, as a running node does before it hears a peer.

## Test

`a_replaced_disk_takes_its_place_back_on_the_call_of_a_member_and_not_of_a_removed_node`. With the fix taken out, that failed.

## Cost

In a secure cluster, such a disk comes back a round of questions later, unless its caller has the authority's key.
