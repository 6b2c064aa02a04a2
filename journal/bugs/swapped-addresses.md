# Nodes that came back at each other's addresses never started

Reproduction: `swapped-addresses`

Found by the review of `72f2b53`.

## How it showed

Nodes 2 and 3 came back with their disks, each at the other's address. Both refused to start, so their kernel had no majority.

## Cause

The map let an address belong to one node only, and each node waited for the other to leave it.

## Fix

A node is known by its disk, and may start at any address. Peers dial the address of its latest [incarnation](two-machines-one-node.md).
An empty disk takes the place of the node that was last to start at its address.

## Test

`members::nodes_come_back_at_each_other_s_addresses`, which moves all three nodes and then wipes one. It was seen to fail without the fix.

## Cost

A data folder that is started with the command of a node that is down is no longer refused. It runs as its own node, at that address.

## Independent check

The fix also let a folder start under the address of a node that still ran, where no peer could dial it, and
`a_data_folder_that_is_held_or_foreign_is_left_alone` hung. A node that has moved now first calls on its new address, and refuses to start
if another process answers. That test passes again unchanged, and so does the reproduction.
