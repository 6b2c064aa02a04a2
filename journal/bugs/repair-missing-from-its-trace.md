# The trace of a repair after a forced recovery did not have that repair

Reproduction: its test.

Found by an independent check of [trace-omits-repairs](trace-omits-repairs.md).

## How it showed

A vouch listed a call that lost batches had sent, and an operator mended it with a call on the same kernel. The trace of that repair's own delivery showed the listed call, left the repair out, and said that nothing was pending.

## Cause

Such an incident names the delivery that ran the call, and so do its repairs. But that delivery did not open the incident, so nothing leads from it to them. A trace that has not reached
its subject begins again further down, and did so only where the chain of causes crossed to another kernel.

## Fix

It begins again wherever the chain breaks. So a trace that is not truncated has the delivery that was asked for. These repairs are traced on their own, as [the guide](../../docs/operations/auditing.md) now says.

## Test

`traces::the_repair_of_what_lost_batches_sent_is_in_its_own_trace`. It failed before the fix.

## Cost

None. No format or protocol changed.
