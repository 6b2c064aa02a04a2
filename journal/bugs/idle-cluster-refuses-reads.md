# An idle cluster refuses reads of split actors

**Fixed.** Found by an independent check of [reads that wait](../reads-that-wait.md), which brought it in.

## How it shows

Three nodes, two kernels, no writes and no fault. 400 split actors are each read once, with a view of 0.5 ms. About 240 reads get 429, "too many costly views of busy actors are waiting".
So does a third at a steady 400 a second. Before, all were answered.

## Cause

A round's views get one run, so that [slow reads do not make a kernel unavailable](slow-reads-make-a-kernel-unavailable.md). The next round then came after five times its length, even if no batch had waited.
Views so had a fifth of an idle kernel at most, and those that were left over for 600 ms were refused.

A first fix let a round go on at once if none of its kernels had run a batch. A second independent check found that 20 writes a second brought the rests back: 125 of a burst of 400 got 429.

## Fix

A home no longer guesses. [Each kernel says what rest it needs](../kernels-bound-their-fences.md), from how long its batches have really waited.

The reproduction was run again, beside 20 writes a second and on a build that is not optimised. None of 600 views at 150 a second is refused, where 192 were. Of a burst of 400, 18 are, where 240 were.
That burst took 0.63 s, and any that takes more than 600 ms of rounds is still refused in part.

## Test

`a_burst_of_costly_views_is_answered_whole_while_no_kernel_asks_for_a_rest`, in which every kernel runs batches, and `fences_that_hold_no_batch_and_one_that_meets_an_outage_cost_readers_no_rest`.
