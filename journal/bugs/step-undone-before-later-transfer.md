# A step was undone before the transfer that followed it

Reproduction: `step-undone-before-later-transfer`

Found by an independent check of the kernel's transactions.

## How it showed

A transaction marked a deal as paid and then transferred. The transfer's undo was refused, but the mark had been taken back already.

## Cause

A handler's own undos and those of its callees were in two lists, which only calls with a guest joined.

## Fix

Whatever adds to a handler's undos goes through `undos_so_far`, so they are one list in program order.

## Test

`kernel/write_sets::a_step_stands_if_the_undo_of_a_later_transfer_is_refused`

## Cost

None.
