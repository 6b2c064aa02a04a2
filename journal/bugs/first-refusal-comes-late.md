# The first refusal without a majority came after over two seconds

Reproduction: the story `delays::refusals_begin_within_two_seconds_of_losing_the_majority`

Who found it is not recorded.

## How it showed

It once came after 2.4 s. In the story, with the leader and one follower paused and a call every 20 ms, it came just after 2 s.

## Cause

A silent leader counts as live for 400 ms, and the door then searched for another for 1,600 ms, and gave up at its next tick. That left no room at all.
The search also begins only once the node has a use for the kernel. So at a node that was idle, the first request waits for all of it, which may explain the 2.4 s.

## Fix

The door searches for one and three quarters of an election timeout, instead of two (`node/src/routes.rs`).

## Test

That story. It failed without the fix.

## Cost

Requests are refused during an election that takes over 1.8 s from the leader's last word, where it was 2 s. The first request at an idle node still waits up to 1.5 s to be refused.

## Independent check

The story was run with the followers or the leader paused or killed, at a member and at a node without a replica, and with the first call at nine times after the loss. It holds under steady calls.
With few calls it [did not](refusal-late-after-resignation.md), which may explain the 2.4 s.
