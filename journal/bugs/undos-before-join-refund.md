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

`undo::undos_before_several_calls_do_not_refund_one_that_was_declined`.
It was seen to fail without the fix.

## Cost

Undos to that receiver which were due are withheld too, and left to the operator.

## Still open

An independent check saw by reading that undos by way of the task's own actor are still sent, since their receiver is not the call's. `undo::nor_do_undos_by_way_of_the_own_actor` shows it, and is expected to fail.
To withhold every undo to the own actor would also withhold those of its own changes. A fix must remember which of them were paired with calls, and was not tried.
