# Reads that wait, and rounds that are paced by their cost

[Kernels now bound their own fences](kernels-bound-their-fences.md), which has replaced the periods below.

## The problem

[Fences that stop a kernel](reads-at-one-moment.md) made reads exact, and were then measured on 320 machines. At saturation a leader's kernel used a quarter of a core, yet a batch waited 24 ms to run.
With busy firms read as often as they trade, reads had a p99 of 1,223 ms, and trades of 112.

- Every read that met an open part stopped its home and that part's root. Under load that is about half of all reads of firms.
- A root stood still until the slowest other root had finished its run, and both messages went through carriers.
- Rounds were to coincide by the wall clock. Those machines' clocks differ by more than a period.
- All views of a round ran behind one fence, [whatever they cost](bugs/slow-reads-make-a-kernel-unavailable.md).

## The options

An exact read of several kernels needs an instant after every batch that it shows was cut, and before any later one was released. Without a bound on clocks, only messages can show that, so somebody must wait for a round trip.

| Option | Verdict |
|---|---|
| Show the stored state with all parts that had voted, once they have ended | Two reads fork, if each part has voted at only one of their actors |
| Hold only releases, and keep running | A later fence needs the state at the first one's batch, which is gone. If it waits instead, rounds wait for each other in circles |
| Ask the roots before and after the view, with no fence | Exact when it succeeds, but a busy actor never does. It gains little over waiting |
| Copy the actor at the home's fence, so that the home runs on | The view may read any row. It would save the home's wait, and no other kernel's |
| Prove the instant afterwards from each leader's steady clock | Nobody waits, but a clock would bear on an answer, and kernels would need old states |
| One round for the whole cluster | Bounded, but every read would need its coordinator |
| **Wait for a moment with no open part, and stop kernels seldom and briefly for the rest** | Built |

## The design

1. **A fence is raised as its question arrives,** behind the batch that is running, and the leader says so at once. So it is lifted after one round trip, and the question is answered before the next batch.
2. **A view waits 50 ms for open parts to end.** It is run again at its home, which sends nothing. An actor that never gets there counts as busy, and its readers do not wait.
3. **Rounds that ask other kernels have their own period:** five times their length, and twenty times if one of their kernels is full. A few steps go directly.
4. **Rounds for split actors come in waves,** set off by each other's fences. That replaces the grid on the wall clock.
5. **A round's views get one run.**

## On 80 machines

16 kernels of five replicas on machines of two cores. These are single runs on shared hosts, where saturation varies by a fifth between runs.

Figures can be compared only within a set of machines.

| Machines | Build | Settled at saturation | The kernel's cores then | Skewed reads: p99 of reads; of trades, in the median second |
|---|---|---|---|---|
| First | Before | 206,000 | 0.36 | 162; 71 ms |
| | 1 and 5, with [the new budget](one-budget.md) | About 240,000 | | 111; 61 |
| | And 4, and few steps directly | 186,000 | 0.35 | 80; 63 |
| | And 2 | 251,000 | 0.46 | 123; 76 |
| Second | Before | 135,000 | 0.32 | 261; 99 |
| | All five, and an earlier start of runs, which gives 9% | 238,000 | 0.55 | 325; 73 |
| Third | As it is now, with cheaper trades too | 200,000, and 280,000 in a surge | | 71; 55, and in another run 92; 57 |

In the last row of the second set, a kernel counted as full whenever its waiting room was crowded, as it is after any stall. It must now have been so for 200 ms.
With even reads, trades on the third set had a p99 of 38 ms. So skewed reads still cost them about 17.

**A wrong guess:** that one period would do for all rounds. Once most rounds only ran views, their median was short, and those that stopped kernels came every 60 ms. A surge then settled 225,000 a second, against 330,000 without the waiting.

## What stands in the way

A read of a split actor still stops every kernel for the slowest round trip among them, and waits for the slowest commit. Both grow with the number of kernels and the noise of their hosts.
