# A member that came back said `serving` before it knew of its demotion

Found by the simulator's test of demotions, after other changes had shifted its timing.

## How it showed

Node 3 was away and was demoted. It came back and said `serving`, so the test killed node 1, and the kernel had no leader until that node returned.

## Cause

A follower learned of its demotion only from its log, and counted as serving up to 64 batches behind its leader.

## Fix

The leader tells each follower whether it is demoted. One that has been out of touch assumes that it is, until a leader says otherwise.
An independent check saw [two narrower windows](../replaced-tests.md#a-successor-a-deadline-and-a-faster-test-run) by reading. Neither has been reproduced or closed.

## Test

`stories::demotions::once_a_member_that_was_away_says_that_it_serves_the_group_can_spare_another`, unchanged, failed without the fix.
