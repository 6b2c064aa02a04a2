# With a low quota two firms parked each other for good

Reproduction: `firms-park-each-other`

Found by the review of `72f2b53`.

## How it showed

With `runaway_backlog` at 2,000, two firms traded both ways. Both were parked, and their trades and holds stayed open until an operator resumed them.

## Cause

A parked vat takes no messages, and is woken only when half of its own have gone. Each firm's were waiting for the other. A longer ring did the same, on one kernel or across several,
and so did a vat that sent to itself. The simulator's operator resumed parked vats, and so hid it.

## Fix

What waits for a parked vat, or for the sender itself, is not held against the sender (`kernel/src/queue/mail/parking.rs`). Nor does a parked vat tell other kernels to keep its messages in their outboxes.
So a vat is parked only for receivers that will get their turn. Both exceptions end when 2,000,000 wait for one vat, which is the default quota: vats that multiply their messages without end must
still be stopped. To raise the quota now also wakes the vats that are within it.

The simulator's operator no longer resumes parked vats, and leaves a low `runaway_backlog` in force.

## Test

In `mail::tests`: `vats_that_have_sent_too_much_to_each_other_or_to_themselves_get_all_of_it`, `a_vat_that_was_holding_back_a_peer_stops_that_when_it_is_parked` and `a_higher_quota_wakes_a_parked_vat`.
All failed without the fix. `a_vat_that_floods_itself_without_end_is_still_parked` guards the bound.

## Cost

A lower quota no longer stops a vat that floods itself or a parked vat any sooner than the default does. A pause still does. Vats that have 2,000,000 messages waiting for each other stay parked,
and listed, until an operator resumes them. No format changed, but results do.

## Independent check

Parking and waking were read, also for a vat that is paused and for a write-off, and no fault was found. No new case was run.
