# No remedy could undo the debit of a task that was given up

**Open.** Found by an independent check of the core.

## How it showed

A handler took 5 from its escrow, slept and failed. A forced recovery lost all after the debit, and gave the task up. Its incident listed the undo, but `retry` got 409 and a call to `#escrow` got 403: 95 of 100.

## Cause

A repair of an escrow can only make the change of the incident's own message.

## What was tried

`11273784` let an operator have the sum of such a task's undos made. An independent check then found `given-up-debit-is-refunded-twice`: lost batches may have handed the undo to a caller, whose incident lists it too, and both remedies succeeded.
That is worse than a refusal, so it was undone. A method of the app can still make the refund.

## Test

`the_debits_of_a_task_that_is_given_up_can_be_taken_back_once` is expected to fail.
