# `what-if` found no difference in a candidate that broke the recorded calls

Reproduction: `what-if-says-same`

Found by the review of `72f2b53`.

## How it showed

`what-if --check` passed a candidate that closed a method to its caller, and one that cancelled the wrong timer.

A sibling was found on the way. On several threads, the views that ran while a task of an earlier leg still waited were counted twice, and the count of skipped deliveries went below zero.

## Cause

The caller's right was checked only against the deployed module, and only the number of cancelled timers was compared. A candidate that was only seeing its tasks to their end still played views.

## Fix

A candidate's method or view is refused as the kernel would refuse it. Cancelled timers are compared by name. A candidate that is retiring plays no views.

## Test

In `upgrades`: `a_candidate_differs_where_it_forbids_a_call_or_a_view`, `a_candidate_differs_where_it_cancels_another_timer` and
`a_view_is_tried_once_though_a_task_of_an_earlier_leg_still_waits`. Each failed with the fix taken out.

## Cost

In the JSON of a difference, `cancelled` is a list of timers where it was a count.

## Independent check

A sibling was reproduced. Of a crank that failed, only the failure was compared, though its undos for a call that had just returned are sent all the same. So a candidate that left such an undo out passed,
and would have stalled where the deployed module had failed cleanly. Those undos are now compared, after a panic too. `a_candidate_differs_where_it_fails_alike_but_leaves_out_an_undo` failed without that.

By reading, an undo is compared by its call alone, and not by what it is attached to.
