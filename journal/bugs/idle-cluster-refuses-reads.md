# An idle cluster refuses reads of split actors

**Fixed for kernels that have no batches to run.** Found by an independent check of [reads that wait](../reads-that-wait.md), which brought it in.

## How it shows

Three nodes, two kernels, no writes and no fault. 400 split actors are each read once, with a view of 0.5 ms. About 240 reads get 429, "too many costly views of busy actors are waiting".
So does a third at a steady 400 a second. Before, all were answered.

## Cause

A round's views get one run, so that [slow reads do not make a kernel unavailable](slow-reads-make-a-kernel-unavailable.md). The next round then came after five times its length, even if no batch had waited.
Views so had a fifth of an idle kernel at most, and those that were left over for 600 ms were refused.

## Fix

A round that has views left over takes no rest if all its kernels stand at the batches where the last round found them. A batch that has waited behind one round runs before the next, which then rests as before.

The other option was to give a round further runs while no batch waits. That makes rounds long, and with them the leases of fences, which caused the earlier bug.

## What remains

A kernel that runs even one batch between two rounds gets the whole rest. So beside steady writes, however light, costly views of split actors still have a fifth of the time at most.
To do better, a leader would have to say for how long batches have waited behind a fence. A burst of more than 600 ms of rounds is still refused in part.

## Test

`a_burst_of_costly_views_is_answered_whole_while_no_kernel_has_batches_to_run`, and for the other side `a_burst_of_costly_views_leaves_most_of_the_time_to_any_kernel_that_has_batches_to_run`.
Both play the kernels. In the first, 123 of 200 reads were answered before the fix, and all are now, within 300 ms of simulated time. The first reproduction, on real nodes, is not in the repository, and was not run again.

A second independent check found that the fix is partial. On real idle nodes 59 of a burst of 400 still got 429, and 125 beside 20 writes a second, since one batch on any kernel brings the rests back.
