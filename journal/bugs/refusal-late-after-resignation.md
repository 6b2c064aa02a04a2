# With few calls, the first refusal without a majority comes after over two seconds

Reproduction: the story `delays::refusals_begin_within_two_seconds_also_if_no_call_meets_the_leaders_resignation`. It is what is left of [first-refusal-comes-late](first-refusal-comes-late.md).

Found by an independent check of [first-refusal-comes-late](first-refusal-comes-late.md).

## How it showed

Both followers were paused or killed. If the first call came 0.9 to 1.5 s later, it was refused 2.3 s after the loss at the leader's node, and 2.4 to 2.7 s after it at a node without a replica.

## Cause

The leader refuses what reaches it as it resigns, after 0.8 s. A door that has missed that moment searches for 1.4 s, and counts from when it needs a leader and has none.

## Fix

A replica that is asked who leads says for how long it has known no leader with a majority. A leader that resigned for lack of one counts from when its followers fell silent.
The door gives up when the shortest of those times reaches 1.8 s, as it would have under steady calls (`node/src/routes.rs`).

It still searches for half an election timeout first. So a leader has time to answer, also by a detour, and so have followers that heard from one lately. The word of a follower
that is cut off is then outweighed. A replica that has had no leader since it started says nothing: that refused a read in the story `dead_and_restart`, just before the group opened.

## Test

That story, which was expected to fail until now. It now also leaves a follower alone, and calls at a member. `a_door_does_not_refuse_on_the_word_of_a_follower_that_is_cut_off` guards the other side.

## Cost

Peers have the new message `Leaderless`. A call is refused after 0.4 s, where it was 1.4 s, if all replicas that answer have long had no leader and no leader answers in that time.

A node still needs those 0.4 s to learn of the loss, from its first call on. If no replica answers at all, it needs 1.4 s.

## Independent check

By reading, a call that may have been saved is still never refused. A door that has given up accepts a leader of an older term, now after 0.4 s too, so a call that it sends there may end as `unknown`.

A second reading found nothing more. The word of a replica counts only during a search, and is forgotten when a leader is heard or the search ends. Of several, the one that had a leader last counts.
