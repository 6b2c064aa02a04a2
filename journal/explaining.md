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
