# An export that added nothing erased the signatures

**Fixed.** Found by an independent check of the fixes to exports.

## How it showed

`crank history export MIRROR --from PLACE` left a signed MIRROR unsigned.

## Cause

Every export wrote only the signatures that it had just gathered.

## Fix

If no end has moved and no majority signs anew, the earlier signatures stay.

## Test

`an_export_that_adds_nothing_keeps_the_signatures`.

## Cost

None.
