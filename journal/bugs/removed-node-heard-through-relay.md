# A removed node was heard through a relay

Reproduction: the test below. The [ways round cut links](leader-cut-off.md) brought this bug.

Found by an independent check of [leader-cut-off](leader-cut-off.md).

## How it showed

A node that knew of a removal took in a message that the removed node had written, when a third node passed it on. Calls, commands and changes of the map travel in that way too.
So a removed node that was still connected to one node which had missed its removal could reach every kernel.

## Cause

A node is shut out by refusing its connections. Nothing looked at who had written a relayed message, or checked the way that it named.

## Fix

Each node on a detour takes a message only from a peer that the detour names, and only if its own map shows none of the named nodes as removed (`Message::is_admissible`).
So a removed node can neither give its own name nor leave it out.

## Test

`stale_maps::a_removed_node_is_not_heard_through_a_relay`, over real connections, with the removed node as writer and as first relay, and with a false way. It was seen to fail without the fix.

## Cost

A look at the map for each name in a relayed message.

## Independent check

By reading, a removed node is named in every detour that a relay takes from it, also where a follower passes a question on, and what replicas say to each other is never relayed.
Replies of the control kernel were untested on a detour. `stale_maps` now shows that a node neither takes one through a relay that it does not believe, nor passes one on from such a peer. Nothing was found.
