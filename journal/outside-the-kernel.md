# A settlement's cost outside the kernel

**Problem.** At saturation, three nodes spent about 73 µs a settlement outside their kernels, and the aim was 28. The generator took 11 µs a request, and the aim was 4.
At 20,000 requests a second on 64 kernels a settlement took 322 µs, and the aim was 150.

**None of the three aims is shown to be met.** Unless said, figures are single short runs of quick builds on a machine of 32 cores whose load was 16 to 80, where one run differs from the
next by a third. Shares of a profile and counts of instructions are better than the times.

## Where it goes

`63a54b7f`, `saturate-wide` on 24 kernels and 12 cores. The kernels took 227 µs there, against 132 on a quiet machine.

| Threads | µs | In the system | The largest parts | Roofline, by estimate |
|---|---|---|---|---|
| Node | 35 | 19% | Copying 11%, allocating 8%, hash tables 5%. No function of ours has 3% | 3, with the next three |
| Log | 14 | 63% | Syncs | |
| HTTP | 10 | 30% | Parsing is a tenth | |
| Peers | 9 | 39% | Decoding, and blocks that the node's thread frees | |
| Archives | 30 | 15% | **zstd 45%**, fresh memory 8%, copying 8%, the state root about 7% | 3: zstd packs a settlement's 300 bytes in 1 µs, on each replica |
| Index | 8 | | zstd 42%, and 19% in encoding rows that are not in the cache | 1.5 |

## What was changed

| Change | By itself |
|---|---|
| **Shards share one thread** until it uses 0.6 of a core (`runtime/spread.rs`). A round costs a wake-up and a write to each peer whatever it carries, and each shard had paid for its own | Its bound, which is one shard against three, side by side at 4,000 a second: 779 and 856 µs against 878 and 938, and a p50 of 33 and 31 ms against 58 and 54. Nodes of under six cores have one shard, and gain nothing |
| The index writes rows with the kernel's encoder, and fetches events ahead | The encoder went from 19% of the index's thread to under 1%, and packing from 6% to 4% |
| Three of five replicas keep an index, and not four. Every majority still has one | A quarter of the index's CPU and disk there, by count |
| History is packed in frames of 1 MiB, with a context that the thread keeps | Not measured in a node. zstd had spent 25% of the archives' time in the variant for a window that has wrapped round. A real segment is 1.4% larger |
| Pieces of checkpoints are packed at level -1 | zstd's own benchmark, on real pieces: 555 MB/s against 276, and 15% larger |
| A leader's waiting doors lie in a row, a request that ends in its first crank is never watched, tickets are places in a slab, and a replica is prefetched when it is first stirred | Not measured apart. Hash tables left the node's profile's first sixteen entries, and `Replica::poll` went from 2.7% to 1.7%, but in a run with more time in the system |
| A call passes to the node's thread as the bytes of its request, and the clocks are read once for a run of them | Not measured. It spares two encodings and two readings of a clock |

## The generator

A fifth of its time went into futures and channels that had left the cache. Each request also took a lock that all threads share, to see whether the token had changed.

| Change | By itself |
|---|---|
| `Bulk` in the client: a first attempt has no future, and only a request that needs more gets a task. Orders are placed and checked 64 at a time, with their accounts prefetched. The token has an edition | 14.6 µs a request against 18.0, side by side at 11,000 to 16,000 a second. The nodes' cost differed as much between those two runs, so this shows little. Futures and channels went from a fifth of the profile to about 4% |
| The usual answer is read without serde, and plain texts are written without it | Before it, a request took about 19,000 instructions, and serde_json had over a third of them. Not measured after |
| One thread for 60,000 a second and not 40,000, or for eight cores and not five | Not measured. Each thread has its own connections, so leaders get fewer packets |

No check was dropped. At these low rates a quarter of its time is in the system, and that share should fall as the rate rises. While a kernel refuses, its requests take the old way.

## Tried or considered, and left

| Idea | Why not |
|---|---|
| The program's code on huge pages, by copying it at the start | 2% of the CPU in each of two pairs, and profilers lose the symbols |
| Judge the shards' load by the wall clock | It gained nothing in two pairs. Presumably time without a core counted as work, and the bound for joining was too low, so the shards stayed apart |
| A quicker setting for history | On a real segment, level 2 packs 297 MB/s. Matches of at least 7 bytes give 335 and 3.6% more bytes, level 1 gives 331 and 7%, and level -1 gives 433 and 11%. History must not grow |
| A BLAKE3 tree over whole slots as the root | The root is about 2 of the archives' 30 µs, and its cost now follows what changed |
| An index that is packed only when merged | Estimated: it saves about as much in zstd as the system takes to write three times the bytes twice |
| A path of its own for one HTTP request for each trade | 41% of those threads' time is the system's read, write and wait, and no function of the rest has 4% |

## Wrong guesses

- That the root was the archives' cost. It is compression.
- That parsing JSON mattered in the node. It does in the client, which reads twice the bytes.

## What stands in the way

- **Every replica packs the same history.** Smaller frames between kernels would shrink that, the log and the packets together.
- **A batch takes about eleven polls** over three replicas, each through raft-rs and on cold memory. At 20,000 a second there is about one batch a settlement, so this and the kernel's own cost for a batch set that figure.
- **A packet wakes two threads,** one to read it and one to act on it. A node that rests between rounds could read its sockets itself.
- The allocator's first touch of a kept block is 2 to 5% of every thread. To prefetch the next one was not tried.
- Stalls at the peak were not looked for, since the machine's own were larger. The log's first 1.5 GB go into fresh files, where each large sync also commits the file system's journal; that is the first suspect.
