# No remedy could undo the debit of a task that was given up

**Fixed in part.** Found by an independent check of the core.

## How it showed

A handler took 5 from its escrow, slept and failed. A forced recovery lost all after the debit, and gave the task up. Its incident listed the undo, but `retry` got 409 and a call to `#escrow` got 403: 95 of 100.

## Cause

A repair of an escrow could only make the change of the incident's own message.

## Fix

The incident of a task that is given up before it has sent any undo lists them as unsent. For each actor, an operator may have the sum of their changes made, and its home does that once.
`retry` still refuses, since lost batches may have sent some of them to other kernels.

## Test

`the_debits_of_a_task_that_is_given_up_can_be_taken_back_once`.

## Cost

None. The repair is still refused if the task has an open hold, or had begun its undos in batches that survive.
