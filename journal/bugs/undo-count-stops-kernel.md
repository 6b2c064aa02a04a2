# Undos on both sides of a point of no return stopped a kernel

Reproduction: `undo-count-stops-kernel`

Found by an independent tester of the fixes of undo pairing.

## How it showed

In one crank a handler sent a message, gave it an undo, passed its point of no return, and registered an undo to that receiver and one to its own actor. Every replica of the kernel panicked, and did so again after a restart.

## Cause

The point of no return dropped the crank's undos, but not the count of messages that were paired with them. One message was counted twice, and a subtraction overflowed.

## Fix

The point of no return begins that count anew (`OwnUndos::forget`).

## Test

`undo::a_message_is_not_paired_twice_across_the_point_of_no_return`.

## Cost

None.

## Independent check

An independent tester ran the reproduction again with real nodes, and it no longer showed. No kernel panicked in 12,642 random handlers, and 3,409 more found [a sibling](undos-before-join-refund.md).
