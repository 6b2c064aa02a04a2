# One lost credit was mended twice

**Fixed.** Found by an independent check of the core. It came from the fix of [lost-transfer-cannot-be-repaired](lost-transfer-cannot-be-repaired.md).

## How it showed

A transfer waited for funds, and the payee's kernel lost its commit. Both kernels listed the credit, and both repairs succeeded: two firms had 105 of 100.

## Cause

A kernel looked for an earlier repair only among its own open incidents.

## Fix

That search is gone. A repair is the message `Mend`, which names its change by request, lineage and amounts. A coordinator's incident gives the same name as its side's. The escrow's home, which all repairs reach, keeps a row for each name, and fails a repair that equals the last under that name.

Closing an incident that has the change as an open hold writes no such row, so the manual still says to do only that.

## Test

`a_credit_that_two_kernels_list_is_made_once`.

## Cost

One row for each mended change, until its actor is destroyed. A second repair gets no 409: it is accepted, and its incident shows that it failed.

## In format 7

No half of a transfer can be lost or listed any more. A transfer is [a transaction](../transfers.md#as-a-transaction), whose parts have no task and no incident, and a recovery takes all kernels back to one cut. `Mend` is gone, so an incident from format 6 has only its hold left to end, and that ends once.
