# A starved cluster settled almost nothing in a surge (K57)

**Fixed in part.** It was [seen once](../rig.md) on a very busy machine, and the simulator now shows it.

## Cause

A leader always lent at least 64 credits. On a starved machine those took longer to run than their clients waited.

## Fix

That floor halves while every batch waits for over 200 ms, and returns as they get quicker. It keeps one credit for each 500,000 units of a batch's fuel, so that a flood of messages cannot shut clients out.

| Machines are slower by | Could finish in 10 s | Finished; neither finished nor given 429, before | After |
|---|---|---|---|
| 10 times | 1,469 | 697; 902 | 1,316; 15 |
| 20 times | 734 | 482; 2,906 | 394; 251 |
| 40 times | 367 | Not measured | 125; 2,793 |

## The last row

We first took those 2,793 calls for unanswered, and tried six other thresholds and floors in vain. But 2,601 of them were refused with 503, since a single batch then takes so long that its kernel counts as blocked. Another 121 got 202, and only 71 of 7,340 ended as `unknown`.
So answers do not stop, and the trouble ends with its cause. That such a machine finishes a third of what it could is a matter of speed.

## Test

`machines_that_are_starved_in_a_surge_still_finish_what_they_can`, and `machines_that_are_forty_times_slower_still_answer_and_then_recover`.
`machines_that_are_forty_times_slower_still_finish_what_they_can` is expected to fail.

## Cost

A starved leader refuses more, and at 20 times finishes a fifth fewer.

## Since

[One budget](../one-budget.md) has replaced the credits and their floor. At forty times, 137 of 353 finish and 23 have no answer, so that test is still expected to fail.
The time that clients get at least is not the cause: with 60, 250, 400 and 600 ms of it, 115, 119, 123 and 138 finished, and 1, 89, 172 and 357 had no answer. The test wants 176.
