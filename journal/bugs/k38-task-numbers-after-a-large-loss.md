# Task numbers could repeat after a very large loss

**Fixed.** Found by a review of forced recovery, by reading.

## How it showed

K38. It took two days of lost batches at the peak, and clocks that all showed a time before the last forced recovery.

## Cause

Such a recovery moved on by one era, and so by 2^30 numbers.

## Fix

It moves on by as many eras as the clocks are seconds behind, up to 1,024, which is five years at the peak. Clocks that are days wrong would now have to land within seconds of the last recovery. No surviving byte can tell that from a right clock.

## Test

`a_clock_that_is_days_behind_still_leaps_past_the_task_numbers_of_years`.

## Cost

None.
