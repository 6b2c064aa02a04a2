# Explaining a history that holds only inputs

Figures are from one run of `bench/run trace`, `replay` and `replay-vat` on an otherwise idle machine of 32 virtual cores, unless they
say otherwise. The market was 2,000,000 contracts on 12 kernels. The history was meant to hold 100,000,000 deliveries and held 80,748,251:
the workload trades for a fixed time, and we did not find out why less was settled. Options that have no figures were only reasoned about.

## Sharing a replay among threads

A restore costs about as much as running the leg that follows it, so a task for each leg would double the work, and a fixed share for each
thread leaves cores idle behind the kernel with the largest firm. A thread instead goes on into the next leg while that is free, and
otherwise begins in the middle of the longest row that is left.

| Threads | Deliveries a second |
|---|---|
| 1 (one kernel, no streams) | 163,000 |
| 8 | 1,153,000 |
| 16 | 2,191,000 |
| 32 | 3,305,000, in 5.3 GB |

That is near-linear to 16, and **short of the 250,000 a core that we want**. We had guessed from the kernel's own benchmark that it would be met.
That benchmark does not decompress segments or compute roots, but we have not profiled the gap. One vat's 20,000,000 deliveries took 5.05, 5.15 and
5.31 s, against a mark of 15.

`crank replay` used to begin at the newest checkpoint unless told otherwise. A check whose default skips nearly all of the history is a trap, and
with legs the whole is quick enough, so the default turned round.

## Proving streams

Keeping each sent message until its receiver's replay gets there takes memory in proportion to the history, since legs run in any order. A
running hash for each stream needs the legs in order. A sum of hashes needs neither, but a plain one can be forged by choosing messages
whose hashes cancel. So the hash is keyed, afresh for each replay. One sum for a whole stream would say only that something is wrong; one for each
1,024 messages says which batches to run again. What was in flight at the cut is still in the sender's unacknowledged window, and is taken out.

Which frames a kernel took in could be worked out from outside, from the packets' numbers. But a packet of an old era, or a malformed one, is
ignored, and a second copy of those rules would be a second place to be wrong. The kernel tells its observer.

## Tracing without an index

An index from each delivery to those that it caused would be several times the history, and would have to be built by a replay and then
trusted. Instead a trace follows each message to its receiver and replays from the checkpoint before. The time picks the checkpoint, and stream
numbers say whether the pick was early enough, so a wrong clock costs a second restore and never a wrong tree.

A trace by a process that starts cold took 1.38 s at the median of twelve, and **2.78 s at worst, against a mark of 2**. The contract's kernel must
be replayed before the firms' are known, so where there is a thread for every kernel they are all brought to the request's time at once. We
expected that to halve the wait. With four threads, which turns it off, the figures were 1.6 and 3.35 s: a gain of a sixth, for four times the
work. The rest is the restore, which grows with the state (3.8 s for a trace that also walks back from a delivery, with 1,000,000 contracts on four kernels), and one leg.
Restoring only the actors that a leg touches would attack that, but a root over all records cannot vouch for a few.

Timeouts were the trap. Following every alarm to its due time would replay 30 seconds of history for each call that was answered in one
millisecond. Alarms are followed last, by when the kernel that is in hand has already cancelled them.

## Traces on a running cluster

The target is under a second, and **it is missed**. In a profile, most of a trace is the replay from the last checkpoint. That is up to 12 MiB of batches, or 80,000 settlements and 1.3 s, on each kernel. No trace can be quicker than the longest of those.

| Change | What it saves |
|---|---|
| A thread keeps as many kernels as fit in memory | With one thread, the first kernel was replayed again for the reply: 2.6 s of CPU against 1.8 with eight |
| A *forecast* runs the request alone on the checkpoint, and the kernels that it reaches are replayed meanwhile. A node's child has three threads for that | One replay's time in two or three. It replaces replaying all kernels on the off chance |
| Replicas are asked together, kernel 0 is not asked for its settings, and tails are packed with less effort | Each such answer took up to 0.11 s, and there were nine in a row |
| A checkpoint's keys are fetched only if a key needs them | Nothing in these short runs. After a record day it would have been 320 MB for each kernel. Text keys still need 47 MB |

Single runs of `bench/run closes --kernels 16 --contracts 500000 --firms 7500 --rate 19000`, which gives each kernel its load at 75,000 requests a second. They had the quick build and about half of eight cores.
Most of the twelve trades touch three kernels. Times are the median and the worst, in seconds.

| | Over HTTP, as the console does | `crank trace` |
|---|---|---|
| Before | 2.6; 3.5 | 1.8; 2.7 |
| After | 1.4; 2.6 | 1.1; 2.3 |
| After, with `--checkpoint-bytes 2097152` | 0.8; 1.4 | 0.6; 0.7 |
| After, on one node with 64 kernels, while the machine was busier | 2.2; 3.2 | 1.3; 2.4 |

So four times as many checkpoints nearly meet it. That is not the default, since archives already take a sixth of a node's CPU at the peak. What it would add was not measured.

## What-if

The obvious way is to swap the module and replay. It cannot work: other fuel means other turns, other turns mean other random draws, and the replies
in the log answer calls that the candidate never made. Everything after the first crank would differ. So the candidate plays each delivery on
the real state and is rolled back. On the walk-through's 2,949,531 trades it named the 2 wrong deliveries and no other, in 20 s. What is lost
is the knock-on effects of a fix.

A stint first ran on for one segment to let its candidate's tasks end. A test with 64 threads then skipped 18 deliveries that one thread
tried, so it is now eight segments.

## The evidence of a divergence

A ring of recent cranks on every replica would cost every delivery something, for an event that may never come. Dumping the state at the halt costs
nothing, but shows which values differ and not which crank first wrote one. The chain already wrote out every crank in order to hash it,
and threw the bytes away 32 KiB at a time. Now they wait at the gate with the batch's outputs. We did not measure that change alone.

The simulator objected at once: it rots files, demands that each be mended, and no peer has this one. The archive now scrubs it and removes it
if it is damaged.

## Questions to a live node

A thread at low priority shares the allocator's locks and the process's memory with the settlements, and cannot be stopped in the middle of
a restore. A child process can be given a hard limit and killed. It pays to compile the module each time, about a second of CPU. The replicas that it
asks still compress their latest batches for it at normal priority; the effect of that on waits has not been measured.

## Parquet

The `parquet` crate without Arrow adds nine small crates. 27,932,758 deliveries and 39,929,194 writes took 23 s, and DuckDB recomputed
1,209,403 balances from them in 4 s.
