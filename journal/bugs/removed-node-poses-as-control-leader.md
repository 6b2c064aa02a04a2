# A removed node could hand a stale node a map by posing as the control leader

Reproduction: none but its test. It was found by an independent check of `removed-node-comes-back`.

## How it showed

A reply in the name of the control kernel reached a stale node from a peer that it heard and did not believe. The test goes no further than that. By reading, the node would take the map in such a reply, and others would take it from that node.

## Cause

News from a survey needed belief, but the answer to a read of the registry did not, and a door sends that read to whoever says that it leads.
The map also follows the log of a node's own replica of that kernel, and that replica took Raft's messages from any peer that the node heard.

## Fix

A reply of the control kernel is held back until its sender is believed, and dropped otherwise. Every node on a detour does the same. What replicas of that kernel say to each other is dropped unless
the sender's process has been believed at some time. That takes the authority's key, or a majority of that kernel's nodes, without which it could not serve anyway.

## Test

`a_reply_of_the_control_kernel_counts_only_from_a_peer_that_is_believed` and `a_replica_of_the_control_kernel_hears_raft_only_from_a_peer_that_has_been_believed`. Each failed without its rule.
Two more tests send the reply through a relay, and found nothing.

## Cost

In a secure cluster whose control leader lacks the authority's key, a change of the map through another node may wait for a round of questions. That takes 1.2 seconds if a replica of the control kernel is silent.
Two replicas of that kernel without the key hear each other after a restart only once each has reached most of the nodes on which its map wants the kernel.

## What no fix can reach

A removed node that runs the true program does no harm. No majority is counted by the cluster map, so it is only a replica that some peers cannot hear. One that lies can do what any member can.
By reading, it can hand a replica forged batches of a later term, and that replica may later be elected and replace committed ones. It is heard in two cases, and in each the node that hears it, S, sees exactly what it sees in a run in which it must serve.

- **Its process was a member's, and runs on.** S and R hold a kernel with X. In one run X and the control plane have died, and S and R are a majority that must serve. In the other S is cut off from all but R, and R has been removed.
- **It is a new process, and S reaches another node that has missed the removal.** In one run R has restarted and heard X, which S could not reach. Then X and the control plane died, and S and R must serve. In the other, R is the thief of a removed disk.

Only a rule that stops kernels when the control plane stops could tell these apart. That reason does not hold for a new process and the control kernel itself, which is why that case is fixed.
[security.md](../../docs/internals/control.md#old-maps) states the limit.

## Independent check

Secure clusters of three and five ran as real processes, with the authority's key on one node only. The control kernel came back within three seconds after a restart of all, after each other node's restart while that node was dead,
and after an empty node had taken a dead one's place.

By reading, one dead node keeps restarted replicas apart only while that kernel shrinks to a single replica and the dead node is that one. They wait for it, or for an empty node in its place.
A majority of the old voters must not do instead, since those are the nodes that are being removed. Both cases that no fix can reach were read again, and hold.
