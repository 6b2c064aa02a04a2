# Kernels bound their own fences

## The problem

[On 320 machines](full-size-runs.md#what-stands-in-the-way), a tenth of reads halved saturation. And [costly reads got 429](bugs/idle-cluster-refuses-reads.md) beside 20 writes a second.
Each home paced its rounds by how long they took it. So it rested when nobody had waited, and it did not know that 63 other homes stopped the same kernels. A leader stepped in only at half of its time.

The simulator shows the first with 64 kernels (`stories/readers.rs`): batches waited behind fences for 50 to 65% of the time, and half as many trades settled.

## The design

Only the kernel that is stopped knows the cost: the time for which a batch has waited. `replica/fences.rs` keeps a token bucket of that.

- Every answer says what rest is due, and a home's next round that asks waits for the longest. A kernel with no batches says none.
- There is one bucket for standstills with the kernel's own views, and one for those that only other homes cause. Each gets a sixth of the time, or a twelfth while the leader refuses for load or has long been crowded.
- Beyond 500 ms of rest, other homes' fences are refused. That holds the bound whatever homes do.
- All rounds that ask now come in waves, not only those of split actors. They need no period in their messages any more.

This deleted the medians of a home's rounds, their two factors, and its guess at idle kernels.

## Options

Single runs in the simulator, with 64 kernels and a closed loop. Few kernels count as full there, so the shares are sixths. "Waited" is at the worst kernel, and windows of a second or less include a burst.

| Load | Rule | Waited | Settled, of the rate without reads | Reads' p99 |
|---|---|---|---|---|
| 64 split firms, 6,400 reads a second | Homes guess | 50% | 56% | 0.2 s |
| | **Two buckets** | 22 to 28% | 78% | 0.3 to 0.6 s |
| The same with four times the trades | Homes guess | 53% | 45% | 0.8 s, and 3% refused |
| | One bucket, of a fifth | 21% | 75% | 0.26 s |
| 1,024 busy whole firms, 9,600 reads a second | Homes guess | 57 to 60% | 50 to 60% | 0.5 to 0.7 s |
| | **Two buckets** | 23 to 36% | 73 to 83% | 0.5 to 0.8 s |
| The same, and the slowest batches take 150 ms | Homes guess | 60 to 65% | 45% | 1.2 to 1.7 s |
| | One bucket | 25 to 37% | 61 to 75% | 2.4 s and rising, and 2% refused |
| | **Two buckets** | 25 to 43% | 65 to 85% | 1.4 to 2.1 s |

**One bucket** is better where all rounds are short. But a home stands still until its slowest root has answered, which is ten times as long as a root does. That debt had it refuse other homes for half of the time.

**A wrong guess:** that a home which was refused should wait until all have rested. Other homes never let its own kernel get there.

## What it costs

Reads of split and of busy actors are slower under load, since their rounds now fit a budget that all homes share. It has not been measured on many machines.
A home still pays for its slowest root's whole batch. To end that, it would have to keep its state at the fence and run on.
