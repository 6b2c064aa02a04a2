# A transaction ran out of fuel on a stale value

Reproduction: `stale-read-fails-whole`

Found by an independent check of the kernel's transactions.

## How it showed

A callee on another kernel was given a value that the root had read before another's commit, and looped. The client got `out_of_fuel`.

## Cause

A part's failure ended a root that had locked and checked nothing.

## Fix

Such a root starts again, with locks. Only then does it believe the failure.

## Test

`kernel/true_endings::a_callee_that_runs_out_of_fuel_on_a_stale_value_is_called_again`

## Cost

A transaction that passes a limit on another kernel runs twice.
