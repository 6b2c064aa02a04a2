# A starved cluster settled almost nothing in a surge (K57)

**Fixed in part.** It was [seen once](../rig.md) on a very busy machine, and the simulator now shows it.

## Cause

A leader always lent at least 64 credits. On a starved machine those took longer to run than their clients waited.

## Fix

That floor halves while every batch waits for over 200 ms, and returns as they get quicker. It keeps one credit for each 500,000 units of a batch's fuel, so that a flood of messages cannot shut clients out.

| Machines are slower by | Could finish in 10 s | Finished; neither finished nor refused, before | After |
|---|---|---|---|
| 10 times | 1,469 | 697; 902 | 1,316; 15 |
| 20 times | 734 | 482; 2,906 | 394; 251 |
| 40 times | 367 | Not measured | 125; 2,793 |

## What is left

The last row. Six other thresholds and floors did no better there, so it has another cause, which was not found. After 20 times, the old floor still refused calls two seconds after the machines had recovered. Now that takes 40 times.

## Test

`machines_that_are_starved_in_a_surge_still_finish_what_they_can`. `machines_that_are_forty_times_slower_still_finish_what_they_can` is expected to fail.

## Cost

A starved leader refuses more, and at 20 times finishes a fifth fewer.
