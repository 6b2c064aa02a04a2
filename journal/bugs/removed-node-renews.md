# A seed that had missed a removal renewed the removed node's certificate

Reproduction: `removed-node-renews`

Found by the review of `72f2b53`.

## How it showed

In the first milliseconds after its start, the seed signed a certificate for the removed node, for any host names.

## Cause

A seed judged petitions by its own map, however old. It would also have made a new admin's token for an admin who had been revoked.

## Fix

A seed has its map [confirmed](../../docs/internals/control.md#old-maps) for each petition of a node, and for each token. The petitioner's own word does not count towards its
renewal. A node now tries the join secret first, which needs no confirmation, so renewal still goes on while the control plane is down.

## Test

`a_seed_signs_nothing_on_a_map_that_it_has_not_confirmed`. It failed with the check taken out. `tokens_are_judged_by_a_node_that_restarts_all_alone` expected a
token with two nodes of four up, which need not be a majority of the control kernel's. It now restarts one more.

## Cost

No token is made while a majority of the control kernel's nodes is down, except offline. Nor is a certificate renewed then, for a node whose join secret is out of date.
Making a token takes a round of questions.

## Independent check

By reading, no other way to a signature was found. But a removed node could have a seed hold 2 MiB for each of 4,096 petitions before it was judged. A petition is now at most 64 KiB, as any greeting is.
`a_removed_node_cannot_have_a_seed_hold_a_long_petition` failed without that.
