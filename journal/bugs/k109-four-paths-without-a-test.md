# Four paths of the kernel had no test

**Fixed.** Found by a review of the checks.

## How it showed

K109. They were a forced recovery that loses a cancel, the conversion of requests in doubt and of calls that wait for room, and the refusal of a branch's result at 2 MiB.

## Cause

No recorded story of format 5 has those two states, and no true rows reach that refusal.

## Fix

The lost cancel hid [a bug](k118-lost-cancel.md), and has that bug's test. The other three needed no change to the product.

## Test

`format_5_by_hand.rs` writes both states into a recorded story, by the old layouts. So it does not check those layouts against the old program. `a_branch_gives_no_result_that_is_too_large_to_send` now also restores a kernel with false rows.

Each of the three failed with a planted fault: a conversion that drops doubts, one that drops waiting calls, and a doubled limit.

## Cost

None.
