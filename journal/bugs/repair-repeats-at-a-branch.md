# A repair paid again at a branch that had opened since the loss

**Fixed.** Found by an independent check of [the rule for repeats](../repeats-after-a-loss.md).

## How it showed

After a forced recovery, the first repair of a lost call paid again, if the firm had split meanwhile.

## Cause

`ctx.nearest` led to the firm's new branch on the recovered kernel. Only the home's kernel lists what stands.

## Fix

For a request that lost batches had passed on, the nearest part is the home, unless an operator has accepted every repeat.

## Test

`a_repair_does_not_pay_again_at_a_branch_that_has_opened_since`.
