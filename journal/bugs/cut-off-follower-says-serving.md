# A follower that was cut off said `serving`, however far behind it was

Reproduction: `cut-off-follower-says-serving`

Found by the review of `72f2b53`.

## How it showed

After 30 s without a leader it was 1,300 batches behind, and `crank status` reported nothing. Operators take `serving` as leave to stop the next node.

## Cause

It compared itself with the leader's last word, which never expired.

## Fix

A follower is `catching_up` once it has heard no leader for two election timeouts, or its leader says that it has not heard the follower for as long. The reason names the remedy. It still answers reads with `min_batch`, and exports.

A stream could be stuck with every replica serving, too. A leader now lists each stream that has had no ack for four election timeouts, with whether the other kernel's leader answers, and `crank status` prints them.

## Test

`links::a_follower_that_its_leader_cannot_count_on_says_so_and_still_answers_old_reads`, which failed without the fix. `links::a_stream_that_is_stuck_is_reported_with_its_cause_until_it_moves` and
`status::tests::a_stuck_stream_is_shown_though_every_replica_serves` need the new field. Four stories had recorded `Serving` for a replica without a leader, and now record the reason.

## Cost

Peer protocol: `Verdict::is_unheard`, and `stuck_streams` in a replica's status, which `/v1/cluster` shows too. The survivors of a lost majority are now `catching_up`.

## Independent check

`demotions::once_a_member_that_was_away_says_that_it_serves_the_group_can_spare_another` looks every 0.1 ms after a pause and after a cut, and kills another node at the first `serving`. The kernel went on each time.

A machine that woke with its steady clock stopped still said `serving` for two seconds, though it had been demoted. A node now notes when its wall clock leaps ahead of the steady one. Its replicas are then
`catching_up` until a leader or a follower has answered something that they said since. The story `woken_status` showed `Serving` without that. A wall clock that is set forward costs the same round trip.
A machine that has lost the time on both clocks cannot know that it slept.
