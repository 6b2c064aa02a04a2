# A debit that lost batches had undone was answered as if it stood

**Fixed.** An independent check of the operator's tools found it.

## How it showed

An order had a cashier charge a wallet, failed, and refunded it. Those batches were lost. The repair got the first charge's answer, and credited 5 that nobody had paid.

## Cause

A result was doubted only if the same task had made a later call. An undo is sent by a caller's task, and may go to a third kernel.

## Fix

Peers name the requests of which they have had an undo. The reopened kernel marks all that it sends for those, and no peer replays a result for such a call. Nor does it if the same actor had a later message of the request. See [one rule for all repeats](../repeats-after-a-loss.md).

## Test

`kernel/lost_repeats::a_call_whose_undo_went_to_a_third_kernel_is_not_answered_as_if_it_stood`.

## Cost

Such a repair stalls as `not delivered`.
