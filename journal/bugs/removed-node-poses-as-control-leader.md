# A removed node could hand a stale node a map by posing as the control leader

Reproduction: none but its test. It was found by an independent check of `removed-node-comes-back`.

## How it showed

A reply in the name of the control kernel reached a stale node from a peer that it heard and did not believe. The test goes no further than that. By reading, the node would take the map in such a reply, and others would take it from that node.

## Cause

News from a survey needed belief, but the answer to a read of the registry did not, and a door sends that read to whoever says that it leads.

## Fix

A reply of the control kernel is held back until its sender is believed, and dropped otherwise.

## Test

`a_reply_of_the_control_kernel_counts_only_from_a_peer_that_is_believed`. With the fix taken out, that failed.

## Cost

In a secure cluster whose control leader lacks the authority's key, a change of the map through another node may wait for a round of questions. That takes 1.2 seconds if a replica of the control kernel is silent.

## Still open

A removed node that is heard can still speak Raft to the stale node's replicas, that of the control kernel included. [security.md](../../docs/security.md#old-maps) states that limit.

## Independent check

What a removed node can do by speaking Raft was reasoned, and not reproduced. If it runs the true program it can do no harm: no majority is counted by the cluster map, so it is
only a replica that some peers cannot hear, as in the simulator's moves and cuts. If it lies, it can forge entries as any member could before its removal. That limit stands.
