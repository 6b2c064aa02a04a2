# A cancel of a timer halted a cluster of one kernel

Reproduction: `timer-cancel-stops-lone-kernel`

Found by an independent check of the kernel's transactions.

## How it showed

A workflow cancelled its branch's timer while messages to that branch were queued. Every replica halted, also after a restart.

## Cause

That cancel is a call, which may have to wait. A task keeps an image to run again from only if it may make such a call, and with one kernel it was taken not to.

## Fix

One predicate, `may_have_other_parts`, decides both whether the call is made and whether the image is kept.

## Test

`kernel/write_sets::a_workflow_on_a_lone_kernel_can_wait_to_cancel_a_branchs_timer`

## Cost

On one kernel, a workflow of an actor that has branches is saved at each wait, as it is on several.
