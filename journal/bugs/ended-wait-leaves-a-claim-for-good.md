# A line counted a claim that nobody had

Reproduction: `ended-wait-leaves-a-claim-for-good`

Found by an independent check of the kernel.

## How it showed

After one transaction had waited for two amounts of one asset, that firm's funded payments were refused for good.

## Cause

A line's total fell by the amount that the leaver named, and not by what its place had.

## Fix

It goes by the place.

## Test

`kernel/places::it_leaves_no_claim_after_two_waits_for_different_amounts`

## Cost

None. A total that is wrong already stays so.
