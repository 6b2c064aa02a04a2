# After a vouch for two kernels, a payment that had been made was called `unsent`

Reproduction: `unsent-after-double-vouch`, with real nodes.

Found by an independent tester of the fix of [unsent-after-restore](unsent-after-restore.md).

## How it showed

A task on one kernel called an actor on another, which paid. Both lost those batches. When it all ran again the server was down, and the actor heard `unsent`. The request was listed.

## Cause

Only the caller's kernel had the request in doubt, and its message did not say so.

## Fix

If a peer has lost batches too, the messages of a request in doubt lose the mark which shows that a request is new.

## Test

`fetches::a_call_may_be_a_repeat_if_its_own_kernel_and_its_callers_have_both_lost_batches`.
It was seen to fail without the fix.

## Cost

The calls of such a request count as effects even if they are turned down.

## Independent check

An independent tester ran the reproduction again with real nodes, and it no longer showed. The fix held but for [a repeated retry](unsent-after-repeated-retry.md).
