# A vouch that lost nothing listed requests that never call the outside

Reproduction: none with real nodes. The test below shows it. An independent check of [waiting-task-written-off](waiting-task-written-off.md) found it.

## How it showed

A task waited for an actor with a timeout, which fell due during the outage. Every kernel was reopened with all its batches. The task ended as usual, but was listed as stalled. The promise `incidents` then demanded
that such a vouch lists nothing, and its sagas have timeouts.

## Cause

The write-off by request listed every race between replies and timeouts, with or without a gap, since lost batches might have seen the other event and called the outside.

## Fix

There is none any more: [it was undone](#the-change-was-undone), and such a vouch does list these requests. For a time, where there was no gap, only a task that waited for the outside was doubted in that way.

## Test

`kernel/lost_traces::a_reopening_of_every_kernel_that_loses_nothing_stalls_nothing`. In its first form it demanded no incident, and was seen to fail without that change.

## Cost

With the change, a request that lost batches had taken another way went unlisted if there was no gap, unless it then called the outside. A first independent check, which only read it, took that for unavoidable.

## The change was undone

A later check found that it [left wrong answers unlisted](answered-without-a-gap.md), which is worse. Such a listing stalls nothing: the request ends as it would have, and the incident says `this goes on`.
So this is no bug. A further check [agreed](answered-without-a-gap.md#independent-check), and mended [one way in which the listing did change an ending](listing-takes-a-requests-room.md).
