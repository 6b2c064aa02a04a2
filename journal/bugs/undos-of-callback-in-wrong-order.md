# A callback's undo ran out of order

Reproduction: `undos-of-callback-in-wrong-order`

Found by an independent check of the kernel's transactions.

## How it showed

A callee on another kernel called back, and the workflow failed. The older undo ran first, so the request stalled or left a wrong state.

## Cause

One actor's undos are sorted by the crank that registered them. A rerun registers the earlier ones anew, in a later crank than the callback's.

## Fix

As it commits, a transaction has all its undos on one kernel name the last of those cranks (`Undos::date_together`). They then keep their program order. The first of the cranks would be wrong: another transaction may come between two runs, and before this one.

## Test

`kernel/write_sets::a_callbacks_undo_goes_before_that_of_an_earlier_step`, with the root and the callee on each kernel.

## Cost

One pass over the undos of a transaction that a workflow has called.
