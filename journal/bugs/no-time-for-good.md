# A leader forgot the time, cut no batch again, and said that it served

Reproduction: `no-time-for-good`

Found by the review of `72f2b53`.

## How it showed

One node of three was down, and one clock an hour off. After some seconds of late messages the kernel took no call, for good.

## Cause

A replica that had heard only late messages for three election timeouts concluded that its own clocks had run fast, and forgot the time. Between two clocks that disagree it could not find it again,
though its follower knew it. And a leader without the time had no obstacle to report.

## Fix

Each message echoes the receiver's steady clock from the last message that its sender had (`node/src/replica/clock.rs`). A late peer is believed only once it has heard from us since it became late, and
we forget our time only if the round trip does not explain its lateness. That is stricter than before: a sleeper that heard nobody used to be believed after three election timeouts.

A leader that does not know the time goes on from a follower's, if one of the wall clocks bears that out. That follower would do the same if it led.
If nobody knows it, no guess is safe. The leader then refuses input, and every replica's status says what mends that.

## Test

`slow_links::late_messages_do_not_make_a_replica_forget_the_time`, `slow_links::a_leader_that_cannot_know_the_time_refuses_input_and_says_what_mends_that` and
`slow_links::a_sleeper_that_hears_nobody_is_not_believed`. The first two failed with the fix taken out. The third passes either way, and guards what must stay. `clock::tests` has the single rules.

## Cost

Peer protocol: the echo, and `Obstacle::NoTime`.

## A mistake in the fix

Its first form subtracted two readings of the steady clock without a floor. `absences::a_trade_that_waited_at_a_suspended_node_does_not_settle_again` sets that clock back, and the node panicked.

## Independent check

With node 3 dead, node 2 was suspended for a minute, and both its clocks lost that time. Node 1 restarted meanwhile. The kernel went on, with batch time a minute late.
That is within [the stated limit](../../docs/guide/guarantees.md) for a sleeper and a restart beside a bare majority, and it was not changed. The two see just what they would if node 2 had not slept and node 1's clock were a minute fast, and then they must go on.
If the sleeper's wall clock has run on, batch time is not late: the story `sleeper_and_restart` shows that.
By reading, one wrong wall clock alone cannot get in, since a follower keeps only a time that a leader has told it.
