# A vouch that lost nothing listed requests that never call the outside

Reproduction: none with real nodes. The test below shows it. An independent check of [waiting-task-written-off](waiting-task-written-off.md) found it.

## How it showed

A task waited for an actor with a timeout, which fell due during the outage. Every kernel was reopened with all its batches. The task ended as usual, but was listed as stalled. The promise `incidents` demands
that such a vouch stalls nothing, and its sagas have timeouts.

## Cause

The write-off by request listed every race between replies and timeouts, with or without a gap, since lost batches might have seen the other event and called the outside.

## Fix

Without a gap, only a task that waits for the outside is doubted in that way (`kernel/src/doubt.rs`). A request that goes on to call the outside is still listed, so no call is repeated unlisted.

## Test

`kernel/lost_traces::a_reopening_of_every_kernel_that_loses_nothing_lists_nothing`. It was seen to fail without the fix.

## Cost

If there is no gap, and lost batches saw the other event and called the outside, and the task now calls nobody, nothing is listed. That is as it was before the write-off by request, and
[no kernel can tell that past](answered-request-runs-again.md#what-no-fix-can-reach) from one that lost nothing.

## Independent check

The change was only read. It drops marks only where there is no gap, and a request in doubt is still listed if it calls the outside. Nothing was found beyond the cost above.

## The change was undone

A later check found that it [left wrong answers unlisted](answered-without-a-gap.md), which is worse. Such a listing stalls nothing: the request ends as it would have, and the incident says `this goes on`.
So this is no bug. The test above is now `a_reopening_of_every_kernel_that_loses_nothing_stalls_nothing`.
