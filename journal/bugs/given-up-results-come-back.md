# A kernel stayed halted for good after `--give-up-results-of`

Found by an independent check of the second fix in [old-disks-outvote-a-release](old-disks-outvote-a-release.md), with a node test.

## How it showed

A build had released results and was lost, and the next one computed others. The nodes were restarted with `--give-up-results-of`, one at a time. All three halted, since their hash
"differs from the one that a peer has released". No later start helped. So it went if all restarted together, and one of them had only heard of those results.

## Cause

A replica that starts saves the furthest released hash that a peer names, and names it in turn. One that had given the hash up got it back from one that had yet to.
The option then passed its disk by, since that named no vote of the lost build.

## Fix

The option also drops a hash that was saved from a peer. A process that has given up anything of a kernel takes no such hash from its peers.

To save the build beside the hash would be more exact, but a peer knows only which build it runs now.

## Tests

`results_can_be_given_up_on_one_node_at_a_time` and `a_replica_that_only_heard_of_results_gives_them_up_too`, in the node's `builds.rs`. Both failed before.

## Cost

Such a process does not heed a peer's hash even if another build computed it. Builds that peers name are heeded as before.
A node that had nothing to give up, and then hears the hash from a peer, halts until it is started with the option once more.
