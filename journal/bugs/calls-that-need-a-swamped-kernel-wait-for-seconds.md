# Calls that need a kernel which is swamped by packets wait for seconds

**Open.** Found while measuring [one budget](../one-budget.md). No answer is wrong.

## How it shows

16 kernels on 80 small machines were offered 300,000 requests a second with thin funds, about four times what they settled. By second, single attempts that were answered had a p99 of 0.3 to 3.6 s, and 429s of 0.4 to 1.3 s.
The aims are 500 and 100 ms. Of one generator's requests, 866 had no answer.

## Cause

This comes from reading the code, and the queues were not timed. A leader bounds only its clients, so work that comes in packets is left to the kernel's budget. That allows 200 ms in each of several queues in a row, and its floors are counts: a window of frames, and 256 vats.
A trade may pass them twice. One that is on trial is refused only where it meets the full queue, so its 429 waits too.

The simulator shows two waits. A stream may always hold its share of a window, which is most of the wait. And packets leave the slow kernel's own clients one place in a batch, while its waiting room still takes each burst whole. That is the slowest hundredth.

## What was tried

A stream that had grown in some periods in a row, though it was served, lost its floor. The room took no burst whole while load lasted, and refused calls that had waited long.

| Periods; the stream's time; its least | The room | Calls that need the slow kernel: p50; p99 in ms | At twice the capacity: late, of about 12,000 | Refused after one stall |
|---|---|---|---|---|
| As it is | | 1,600; 2,050 | Under 1% | 0 |
| As it is | Changed | 1,550; 1,990 | Under 1% | 0 |
| 3 of 100 ms; 200 ms; 24 | | 430; 2,080 | 610 | 0 |
| 3 of 60 ms; 200 ms; 16 | | 240; 2,860 | 929 | 33 |
| 2 of 60 ms; 100 ms; 16 | | 250; 2,390 | 2,184 | 43 |
| The same | Changed | 240; 480 to 600 | 2,411 | 48 |

So the last comes near the aim, but breaks two others, and was taken out. When all kernels are overloaded alike, their streams grow too. A kernel's 429 then comes only after the room and the log, where its leader's would have come at once.

## What a fix needs

A kernel should hold a stream to its pace only while it keeps up itself. Or its leader should refuse at the door, once the kernel has said which requests it would refuse.

## Test

`calls_that_need_one_slow_kernel_end_within_half_a_second` is expected to fail.
