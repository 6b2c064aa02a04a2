# The nodes of a secure cluster never met over slow links

Reproduction: `slow-witnesses-keep-nodes-apart`

Found by [the check of the promises](../checking-the-promises.md).

## How it showed

In a full run of `checks/promises` at a load of 250, two secure clusters stopped after their nodes had restarted, one for six minutes. Their links went through starved proxies.
Nodes logged "no other node has confirmed that it is still a member". The open clusters beside them went on.
With 0.33 s of delay each way on every link, the nodes of a secure cluster of five that restarted logged the same, and did not all become ready.

## Cause

Before a node hears a new process of a peer, it [asks others](../../docs/internals/control.md#old-maps) about it. Each question has a connection of its own, and so takes three round trips.
A round of questions ended after 1.2 s and dropped all that were open. If every answer took longer, none was ever heard, however often the node asked, and whatever its election timeout.

## Fix

When a handshake fails for lack of a witness, the node asks about that process once more in the background, and waits nine seconds. That covers any link on which a handshake can end at all.
The same rule judges the answers. If they speak for the process, its next call is taken. No handshake, token or request waits for the long round.

## Test

`nodes_that_start_together_hear_each_other_though_all_witnesses_are_slow`. It was seen to fail without the fix.

With real processes, those slow links and an election timeout of 3 s, all nodes were ready after 17 s. Without the fix they were not after 45 s.
At the default timeout of 0.8 s, which is little more than such a round trip, they were still not all ready after 30 s with the fix. That is a limit of the timeout, and not of witnesses.
An open cluster on the same links was not ready after 50 s either, and needed 16 s with the longer timeout. With 0.1 s each way, both kinds were ready in 4 s at the default.

## Cost

One more round of questions at a time for each peer that is not admitted. A witness's word may be nine seconds old when it admits a process, where it was two.

While links stay that slow, no token is made, and a node takes news of the map only from holders of the authority's key. Those still need a round of 1.2 s.

## Independent check

By reading, the old word lets no removed node in. The long round begins only after that very process has called, so its witnesses speak of a time at which the process already ran. It is then a member's process that
runs on, as if it had been admitted at once. The map is looked at again when the round ends, and belief dates from its start.
