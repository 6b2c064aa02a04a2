# A node that had missed a revocation passed on a vouch or a repair

Reproduction: none but its test. It was found by an independent check of `revocation-applied-twice`.

## How it showed

A node carried out an order from a door that had missed a revocation, although it knew of that revocation itself.

## Cause

These orders pass through no kernel's leader, which is where the others are checked against the last revocation.

## Fix

An order names the last revocation that its door heeded, and a node that knows of a later one refuses it. The operator is told to give it again.

## Test

`an_order_from_a_door_that_has_missed_a_revocation_is_not_carried_out`. With the fix taken out, that failed.

## Cost

The peer protocol's `Intervene` has one more field. An order may be refused in the second after any revocation.
