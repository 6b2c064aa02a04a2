# A repeat within the key window ran again

Reproduction: `timely-repeat-runs-twice`

Found by the review of `72f2b53`.

## How it showed

With one fast clock and a slow link, a repeat that reached a node within half the window ran a second time.

## Cause

The door dated a call by its own wall clock, so a fast clock hid a delay of the same size. And the delay that a leader allows came out of the
window, so even with right clocks only half of the window was safe.

## Fix

The door dates by the time that a leader last told it (`node/src/date.rs`). That can only make a call look older than it is, and a date is never
corrected. Keys are kept for the window and for the longest delay, which is half a window.

Keeping keys for longer was not enough alone: a clock that is fast by any amount hides a delay of that amount.

## Test

The story `delays::a_repeat_at_the_end_of_the_window_has_no_second_effect_whatever_its_delay_and_its_nodes_clock`, and `keys::tests`. The judge now holds
the cluster to the whole window, where it allowed a second run after a quarter. The story failed with dates from the wall clock, and with keys kept for one window.

## Cost

Keys take half as much memory and checkpoint space again. A call takes one more round trip to the leader if its door has had no answer from
that kernel for four election timeouts. Peer protocol: `Forward` has a `Date`, and `Return` the leader's time. Results: a key expires later.

## Independent check

The reproduction is gone. With keys kept for one window, the story and three of `keys::tests` failed. Commands were still dated by the wall clock:
see [fast-clock-hides-late-command](fast-clock-hides-late-command.md).
