# Calls that need a kernel which is swamped by packets wait for seconds

**Open.** Found while measuring [one budget](../one-budget.md). No answer is wrong.

## How it shows

16 kernels on 80 small machines were offered 300,000 requests a second with thin funds, about four times what they settled. By second, single attempts that were answered had a p99 of 0.3 to 3.6 s, and 429s of 0.4 to 1.3 s.
The aims are 500 and 100 ms. Of one generator's requests, 866 had no answer.

## Cause

This comes from reading the code, and the queues were not timed. A leader bounds only its clients, so work that comes in packets is left to the kernel's budget. That allows 200 ms in each of several queues in a row, and its floors are counts: a window of frames, and 256 vats.
A trade may pass them twice. One that is on trial is refused only where it meets the full queue, so its 429 waits too.

## What a fix needs

The floors should hold only until a queue has kept growing, as at the leader, and the times should be shorter. That may refuse trades at loads that can be carried, so it must be measured with thin funds at full size. It was not tried.

## Test

`calls_that_need_one_slow_kernel_end_within_half_a_second` is expected to fail.
