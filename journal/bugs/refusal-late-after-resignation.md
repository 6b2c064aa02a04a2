# With few calls, the first refusal without a majority comes after over two seconds

Reproduction: the story `delays::refusals_begin_within_two_seconds_also_if_no_call_meets_the_leaders_resignation`. It is what is left of [first-refusal-comes-late](first-refusal-comes-late.md).

## How it showed

Both followers were paused or killed. If the first call came 0.9 to 1.5 s later, it was refused 2.3 s after the loss at the leader's node, and 2.4 to 2.7 s after it at a node without a replica.

## Cause

The leader refuses what reaches it as it resigns, after 0.8 s. A door that has missed that moment searches for 1.4 s, and counts from when it needs a leader and has none.

## Still open

No fix has been tried. A replica that is asked who leads could say for how long it has known no leader, and the door could count that towards its search. It must not then refuse
on the word of one follower that is cut off. No answer is wrong meanwhile: the call only waits longer to be refused.

## Test

That story, which is expected to fail.
