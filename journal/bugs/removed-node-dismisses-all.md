# A removed node could put any node out of its place for good

Reproduction: none but its test. It was found by an independent check of `removed-node-comes-back`.

## How it showed

A node that had missed a removal heard the thief on the word of one other such node, as it must while the control plane is down. The thief said that
another disk had taken a healthy node's place, with the highest number that there is. The stale node took that for true. Such news is saved and passed on, and its subject stops when it hears it.

## Cause

News of the map was taken only from a peer that was believed, but news of incarnations from any peer that was heard. The two fixes were made side by side.

## Fix

What a peer that is not believed says of others is a rumour. It bars the earlier process on this node, which is all that the safety of recovery needs. It is saved and
passed on once its teller is believed, and forgotten once its teller is known to have been removed. Ignoring it would have let two disks vote as one node
while the control plane is down.

A sibling: a process that had once been believed was believed for as long as it ran, also by a node that was paused through its expulsion. Belief now lasts
five seconds, and then another node must speak for that peer again.

## Test

`what_a_peer_says_of_other_nodes_is_kept_and_passed_on_only_once_it_is_believed` and `a_process_that_was_a_member_is_not_believed_for_ever_by_one_that_misses_its_expulsion`, in
`trust/stale_maps.rs`. Each failed with its check taken out.

## Cost

Only in secure clusters, and not for peers that have the authority's key: a node asks around before it takes news, at most once in five seconds for each peer. That delays the news by 1.2
seconds if a replica of the control kernel is silent. Every message reads one more atomic flag.

## Independent check

A rumour is neither saved nor passed on (read). One way round that was reproduced and closed: [a replaced disk took such news from any caller](removed-node-revives-replaced-disk.md).
