# Nothing was archived until the control plane had named the store

Reproduction: none. It came with the fix of `shared-folder-away`.

Found by an independent check of [shared-folder-away](shared-folder-away.md).

## How it showed

`split_firms::a_restored_cluster_finishes_the_trades_recall_and_merge_that_were_between_kernels` failed now and then. Its nodes are given `--archive` at a restart,
and are cut off from each other soon after. They went on confirming requests, and none of those reached the store.

## Cause

A node wrote nothing to the store until it had the store's id from the map. It first asked for that a second after it had started, and it needed the control plane.

## Fix

Writing needs no agreement; only relying on the store does. A node whose map names no store asks for a later map for 3 s. Then it claims the place and sends its
history there, but reports nothing as stored and deletes nothing. Once it has the id, its couriers compare everything again. To claim the store sooner would only
have narrowed the race.

## Test

`archive::a_node_archives_though_it_has_never_reached_the_control_plane_with_its_store` waited in vain without the fix.
`a_place_that_is_not_agreed_on_is_written_but_not_relied_on` guards the other side.

## Cost

A node that is cut off with a map from before the claim, while its mount is away too, leaves copies of its history under the mount point.

## Independent check

The server's part was read, and nothing was found. Nothing new was run.
