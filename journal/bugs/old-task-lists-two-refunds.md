# An old task's incident listed two refunds for one charge, and did not say that none was sent

An independent check found the first by reading, and the second in a trial.

## Cause

A task of format 5 registers its own undo for a call. A rebuilt callee hands over another, and the task kept both. An operator who made each would have refunded twice.
The incident also looked like any other, whose undos have been sent.

## Fix

Such a task drops the undos that come with replies, and its incident says that its own were not sent.

## Test

`an_old_task_lists_its_own_undo_for_a_call_and_not_also_the_rebuilt_callees` and `an_old_task_that_fails_lists_its_undos_and_sends_none`.
