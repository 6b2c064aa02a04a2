# A forced removal took a kernel's majority for good

Reproduction: `force-remove-kills-kernel`

Found by the review of `72f2b53`.

## How it showed

Two of a kernel's three nodes were down. `crank nodes remove` waited for ever, and `--force` removed both. Their numbers were spent, so no disk,
vouch or export could bring the kernel back.

## Cause

An expulsion checked only that enough nodes were left in the cluster. The commands that wait did not ask whether a kernel could still change.

## Fix

`Map::expel` takes a survey. In each of the node's kernels, the control kernel included, the replicas that stay and serve must outnumber all that are
removed, down or not serving. That holds for every list of voters that a moving kernel may have. The check runs inside the compare-and-set, so
expulsions in a row or at once each see the others.

`crank nodes drain` and `remove` refuse where a kernel has lost its majority, and say what to do. Every command that waits for a move now fails
in the same words if the kernel loses its majority meanwhile.

## Test

`members::no_removal_is_accepted_where_a_kernel_has_lost_its_majority`, which was seen to fail without the fix. Among the control plane's scenarios,
`no_series_of_expulsions_takes_a_majority_not_even_the_control_kernel_s` and `a_kernel_that_is_moving_keeps_its_majority_through_any_expulsions`,
which fail without the check too.

## Cost

A node cannot be expelled while one of its kernels needs it: as its only replica, or while another replica of three is down or catching up. Stop
such a node, or drain it. A refusal takes about two seconds, since the nodes are asked four times.

## Independent check

By reading, a stale survey cannot make a removal fatal. Removed nodes are counted from the map inside the compare-and-set, and only nodes that are
not removed can outnumber them. So a majority of every list of voters can still be brought back or replaced. The reproduction was run again, and is gone.
