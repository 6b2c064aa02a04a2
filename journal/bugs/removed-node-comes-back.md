# A removed node came back through a node that had missed its removal

Reproduction: `removed-node-comes-back`

Found by the review of `72f2b53`.

## How it showed

With only a removed node's identity file, an attacker made it a member again and undid an admin's revocation on every node.

## Cause

A node judged its peers by its own map, however old. It took an answer from any connection, whoever had been asked, and any peer's news of the map. The steward
then took the forged map over.

## Fix

A node asks others before it hears a new process of a peer, and takes news only from one that it has seen to be a member on a confirmed map
([security.md](../../docs/internals/control.md#old-maps); `trust/witnesses.rs` asks, and `trust/testimony.rs` decides). The check belongs to the peer's process and not to
this node's start, so it also covers a node that was paused or cut off. An answer counts only from the node that was asked. No delta undoes a removal or a revocation.

That last rule alone was not enough: the stale node would keep the forged map, and pass on all its other facts. Nor was a wait at the start that gives up after a
while, since the thief need only delay the others. Demanding a majority before any message passes would stop restarted kernels in every outage of the control plane.

A member that calls on the seeds hears where others have moved only from a holder of the key.

Two cases remain, in which no node that knows of the removal answers. They look to the node exactly like an outage in which nobody was removed, so no rule can both
serve in the one and refuse in the other. security.md states them.

## Test

`trust/stale_maps.rs` holds the honest nodes back for as long as the test likes: `a_removed_node_is_not_heard_by_one_that_missed_the_removal_however_late_the_others_answer`,
`without_the_control_plane_peers_are_heard_on_one_witness_but_not_believed` and `no_news_undoes_a_removal_or_a_revocation`. Each failed with the checks taken out.

## Cost

Only secure clusters pay, and nothing is paid for a peer that has the authority's key. A first connection to another peer's process waits for a round of questions: up to
fifteen TLS handshakes, and 1.2 seconds if a replica of the control kernel is silent. Two nodes that are no majority of the control kernel do not begin to speak while no third
answers. While the control plane is down, a node that has restarted takes news only from holders of the key.

The peer protocol has a new greeting, `Inquiry`, and `Hello` has a `secret`. The time in a revocation's note is now big-endian, so that later sorts higher.

## Independent check

The reproduction speaks the old peer protocol, so it no longer gets as far as its attack. A copy with only the new greeting found that the node stays out, but it did so with the
checks taken out too. So the copy's thief now also claims a later map, and answers when it is asked for it. That copy shows the bug at the first start with the checks taken out, and not in sixteen with them.

The forced tests are strict (run): with the check before hearing a peer, the check before believing one, or the check on news from a round of questions taken out, one at a time, at least one of them failed.
Nothing tested that an answer counts only from the node that was asked. `an_answer_counts_only_from_the_node_that_was_asked` does now, and failed without that rule.

Three ways round the fix were found and closed: [news of incarnations, and belief that never ended](removed-node-dismisses-all.md), and [a wiped seed](wiped-seed-believes-removed-node.md).

The two cases that are said to be beyond any fix are so (reasoned). In each, the node sees the same bytes as when that peer has merely restarted while the others are down, and it has promised to serve then.
A later check closed two more ways: [posing as the control leader](removed-node-poses-as-control-leader.md), and [calling a replaced disk](removed-node-revives-replaced-disk.md).
