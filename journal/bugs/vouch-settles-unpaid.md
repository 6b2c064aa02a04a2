# After a vouch, a trade on a kernel that had lost nothing was settled and never paid

Reproduction: `vouch-settles-unpaid`

Found by the review of `72f2b53`.

## How it showed

A buyer held 1,000 for a trade that was waiting. Another kernel was vouched for, the buyer spent the same 1,000 again, and the first trade was answered `settled`.

## Cause

A hold lived only in its task's memory, and an account did not tell it from rights that were lent. So a recovery forgot both. A commit that then lacked
the amount was dropped, with a warning in the trace.

## Fix

Each hold is a row at the part where its task runs (`escrow/hold.rs`), so the two are kept or lost together. A recovery sets all such rows aside again, and a commit
is never dropped. If a lost change had paid for the hold, the amount is raised to what it needs, and a dead letter says so.

Two siblings made half of a trade after the vouch, with no incident. A reply from lost batches that still waited told the first firm to commit, though the
second leg was gone. And a call from lost batches that still waited made a second leg for which there was no first. Both now stall (`write_off.rs`). A reply that tells
of effects and comes for a lost task is listed as an incident.

Counting each part's held amounts would have spared the rows. But a hold may be taken at one part and ended at another, and either may be lost.

## Test

`kernel/lost_books::a_hold_outlives_a_loss_wherever_it_was_taken` in both languages, `a_trade_whose_second_leg_is_lost_is_not_answered_as_settled_afterwards` and
`the_second_leg_of_a_lost_trade_is_listed_and_is_not_made_after_the_loss`. All three fail with an earlier Rust SDK and no marks on such messages.
The simulator now judges answers and books after a vouch (`tidewater/losses.rs`). With the SDK as it was, that failed 4 of the first 69 seeds with `--only majority-wipe`.

## Cost

A hold writes a row and removes it, and its task ends with one look for such rows. That was not timed. There is the new map `escrow_holds` and the new ask `Name`.
Tasks, incidents and the frame `Loss` have new fields, so checkpoints, packets and hashes changed.

## What was left

[lost-trade-has-no-incident](lost-trade-has-no-incident.md), [unacknowledged-call-runs-again](unacknowledged-call-runs-again.md) and
[waiting-task-written-off](waiting-task-written-off.md) were fixed later.

## Independent check

The recovery was read in both SDKs, with ends of holds that cross it, and no fault was found. One incident for each gap was considered for `lost-trade-has-no-incident`. It could name
no request, and would only repeat what the vouch prints.
