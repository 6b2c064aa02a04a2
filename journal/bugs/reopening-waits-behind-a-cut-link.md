# A reopened kernel waited for as long as one link was cut

Reproduction: none with real nodes. The story below shows it. An independent check of [waiting-task-written-off](waiting-task-written-off.md) found it.

## How it showed

A kernel was vouched for while its leader could not send to another kernel's leader. Both groups were whole, and their followers could have passed everything on. But the kernel went on saying
that it `waits to compare its streams`, and refused every call.

## Cause

A node looks after a route only while it has a use for it, and a stream had one only if an ack was overdue. Tallies and searches are not numbered, so no ack is awaited for them. They went the same dead way twice a second.

## Fix

To send a tally or a search, or the answer to one, is a use for the route (`node/src/replica/streams.rs`). The node then asks who leads, and finds a way round as it does for any stream.

## Test

The simulator's `links::a_reopened_kernel_finds_a_peer_whose_leader_is_gone_or_cut_off`. Its first cut was seen to fail without the fix. No further check has tried to break the fix.

`searches::a_search_goes_around_a_link_that_is_cut_between_the_two_leaders` was written for this first, and passes without the fix too.

## Cost

A few questions about leaders during a reopening. No format or message has changed.
