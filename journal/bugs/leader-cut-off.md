# A leader that only its followers could reach was of no use to other nodes

Reproduction: `leader-cut-off`

Found by the review of `72f2b53`.

## How it showed

A leader was cut off from three nodes that held no replica of its kernel. They refused every request for it for as long as the cut lasted, and the status said that all was well.

## Cause

A door sent only to a leader that it had heard directly. Only streams could use a relay, and only one of the sender's followers.

## Fix

The streams' relay is replaced by a way that belongs to the route, and serves doors and streams alike (`node/src/routes.rs`, `way.rs`). A node whose question who leads goes unanswered has the
followers pass it on, and sends it through a neighbour too. The leader answers by the way that the question came, so a way is used only after it has worked in both directions.
Numbers, terms and dates make a forward safe however it travels, as they did before. In a secure cluster each relay screens the control kernel's replies as their receiver does.

Handing over the lead was rejected. A leader cannot know who fails to reach it, and with two cuts there may be no replica that everyone reaches.

## Test

`links::a_leader_that_only_its_followers_can_reach_serves_every_node`, with seven cuts, and `links::another_relay_takes_over_from_one_that_is_cut_off_and_the_direct_way_from_both`, in the simulator's stories.
Both failed without the fix. The siege now cuts half of a node's links in clusters of several kernels too, where it used to cut all.

The judge demands `refused` of a node that has heard no other member for two seconds. A member's message that came through a relay now counts for that. It does not count for a leader's majority.

## Cost

Peer protocol: a message may carry a detour, which costs every message one byte. `WhoLeads`, `Leading` and `Stream` have changed. The first request after a cut waits for about half a second.
A node that searches for a leader in vain sends up to twice as many questions. A way has at most two relays, and a node that holds no replica must reach one of the kernel's directly.

## Independent check

A [removed node could speak through a relay](removed-node-heard-through-relay.md). That is fixed.
By reading: a forward's date is checked by the leader, whichever way it came. A relay learns that a disk was replaced ahead of the next message from a node that knows it, and so passes that message to no barred process.
