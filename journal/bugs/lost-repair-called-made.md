# A lost repair of half a transfer could not be made again

**Fixed.** Found by an independent check of the core. It came from the fix of [lost-transfer-cannot-be-repaired](lost-transfer-cannot-be-repaired.md).

## How it showed

A second forced recovery lost the repair. While the first incident was open, a new repair got 409, "has made this change for this request": 95 of 100.

## Cause

The incident's kernel believed an outcome that lost batches had given.

## Fix

[The escrow's home notes a repair](half-transfer-mended-at-both-ends.md) in the crank that makes it, so a loss takes both or neither. The incident of a lost repair names the same change as the first incident.

## Test

`a_repair_that_is_lost_is_made_again_once`.

## Cost

None.
