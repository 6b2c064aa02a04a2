# Undos that stood before several calls of one crank refunded a charge that was declined

Reproduction: `undos-before-join-refund`, with real nodes.

Found by an independent tester of the latest fixes.

## How it showed

`undo(refund(1)); undo(refund(100)); join(charge(1), charge(100))`, whose second charge was declined, stalled, and left the wallet 100 richer.

## Cause

Such undos cannot name their calls. If one call had no effect the task stalled, but all were sent.

## Fix

When such a call ends without effect, the task's loose undos to its receiver are listed and never sent. An independent check has only read this fix.

## Test

`undo_cases::a_charge_that_is_declined_in_a_join_is_not_refunded`.
Its first form was seen to fail without the fix.

## Cost

Undos to that receiver which were due are withheld too, and left to the operator.

## The rest

[An exact rule](../undo.md) has replaced this fix, and closed the cases that it left open.
A charge that is declined registers no undo. `undo_cases::a_charge_that_is_declined_in_a_join_is_not_refunded` shows it.
