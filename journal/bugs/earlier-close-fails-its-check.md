# A true close of 96095e44 failed its check

**Fixed.** Found by an independent check of closes and audits.

## How it showed

One actor had an infinite `f64` in a field. `crank snapshot --check` said that the tables did not follow from the history.

## Cause

Tables [now show such a value in hex](infinite-result-is-null.md), where they had `null`, and the check knew only the new spelling.

## Fix

A file that differs is worked out again with the earlier spelling, for kernels under rules that an earlier build could run.

## Test

`tables::null_passes_for_an_infinity_only_in_a_snapshot_that_an_earlier_build_could_write`. Its case under rules 3 shows what the check said of both before.

## Cost

A check that fails takes twice as long.
