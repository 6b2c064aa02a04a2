# A vouch broke a slow trade between two other kernels in half

Reproduction: `vouch-half-applies-unharmed-trade`

Found by the review of `72f2b53`.

## How it showed

A trade waited at a paused seller. A third kernel was vouched for, and 30 seconds later the buyer was told that its call had stalled. The seller made its leg when it was resumed.

## Cause

A call can be forwarded anywhere, so no kernel knew which of its open calls the lost batches had taken. Each gave up all of them after a fixed time.

## Fix

The kernels count the reply handles that still exist, with a snapshot over their streams (`kernel/src/recovery/roll_call.rs`). Only a call whose handle is nowhere stalls, and it
does so at once. No clock has a part in it. A forwarded request that was lost now gets an incident too, and a repair that was lost gets an outcome.

## Test

`kernel/lost_books::a_slow_trade_between_unharmed_kernels_settles_whenever_it_can`, and `a_roll_call_misses_no_call_that_is_on_its_way_and_outlasts_a_further_loss`.
Both fail if every open call is given up. `lost_batches::whoever_waits_on_a_lost_call_is_told_that_it_stalled` no longer lets 30 seconds pass.
The simulator demands an answer for every trade that had no part in the loss.

## Cost

A loss costs two or three frames between every two kernels, and a look at all waiting messages. While a kernel is down the roll call waits, and so do the calls that were lost.
Streams have the new frame `Roll`, and the record of eras has new fields.

## Independent check

The roll call was read for two kernels that are reopened at once and choose the same number, and for a loss in the middle of one. No fault was found, and no new case was run.
