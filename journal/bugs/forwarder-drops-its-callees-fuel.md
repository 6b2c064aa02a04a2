# A method with no mark dropped the fuel of the method that it forwarded to

Found by an independent check of [the fix for forwards](../forwards-with-no-mark.md).

## How it showed

After a rebuild, an `#[atomic(fuel = 64)]` method behind such a forward had the usual fuel, and failed whole.

## Cause

The two had become one transaction, whose fuel was that of its first method.

## Fix

Such a forward raises the transaction's fuel to what its target asks for. That travels with the thread of control, so the kernels on the way back know it too, and a rerun has it from the same point on.

## Test

`kernel/forwards::it_has_the_fuel_that_its_callee_asks_for`

## Cost

None.
