# A repair after a vouch repeated what lost batches had passed on

Reproduction: none with real nodes. The tests below show it.

Who found it is not recorded.

## How it showed

A kernel lost the batches in which `b` had taken a call and paid 5 to `c`. The request had two incidents, one at each of the other kernels. An operator mended the first by making the lost call again,
and `c` had 10. To retry the dead letter of a timer that was written off did the same.

## Cause

A repair always got a new lineage, so the kernel of `c` did not recognise what it sent.

## Fix

The incident of a message that was lost or written off keeps its lineage. The first repair that makes that very call has it too (`kernel/src/admin/remedy.rs`). What it sends on is then
[answered as it was the first time](unacknowledged-call-runs-again.md), which closes the other incident.

## Test

`kernel/lost_tasks::an_operator_who_makes_a_lost_call_again_does_not_repeat_what_it_had_passed_on` and `…who_retries_a_written_off_timer_…`. Both failed without the fix.

## Cost

An incident has a new field. A request can still have several incidents. A repair that makes another call, or that comes after the other incident was mended or closed, runs in full.

## Independent check

These were read, and not run. A repair whose own batch is lost has the same lineage when it is made again, and is recognised. A repair cannot overtake the news of the loss, since both go by the same stream.
If the first repair fails, the next has a new lineage and runs in full, while the other incident stays open to say so. That was left: with the old lineage it would call the outside under the key of a call that the failed repair had undone.
