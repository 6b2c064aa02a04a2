# A node that started late made running nodes exit, for copies that were deleted

**Fixed.** Found by an independent check of [an earlier fix](abandoned-move-displaces-node.md).

## How it showed

While a cluster of six was stopped but for node 3, copies of three nodes were tried at new addresses, and deleted. The cluster went on with the originals.
When node 3 started last, all three exited and asked to be emptied.

## Cause

A move took effect as soon as its process started. One witness was enough to carry the news, and the others could not know of it.

## Fix

A move [takes effect only once it has enough witnesses](../taking-a-place.md).

## Test

`a_lone_witness_of_a_move_that_was_given_up_displaces_nobody`. Two more in `backups` guard what must go on working: the move of a whole cluster, and that of its last disk.

## Cost

A node does not move while over half of the others are down, until they or empty nodes in their places start. The handshake has one more greeting.
