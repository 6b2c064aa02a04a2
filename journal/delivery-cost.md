# The cost of a delivery

**Aims:** 4 us a delivery in the benchmark, and about 25 us a settlement inside a node at peak.
**Reached:** 3.9 us, which meets the first with nothing to spare; and 59 us in the node's shape, from about 77, which
misses the second by more than half.

## How it was measured

All figures are CPU time a settlement from `bench-kernel`, on a shared virtual machine with up to seven runnable threads
a core. One binary's runs differed by 10% and at times by 50%. The machine has no counters of instructions, and callgrind
gave no usable profile. So rivals ran side by side, and later *paired*: on the same core at the same time, where they meet
the same noise and repeat to about 2%. They also spoil each other's caches, so paired figures are 20 to 40% too high, and
only their ratios mean anything.

The first benchmark hid the problem. It had one kernel, warm, with batches of hundreds, and a real node paid nearly twice
its figure. The `node` workload has 64 kernels that take turns, clearing skew, a message or two in a packet, 18 deliveries
in a batch, keys that pile up, and checkpoints sealed on another thread. It gave 73 to 82 us against 47, with the
profile of a real node: B-tree search, `memmove`, `Stored::read`, the allocator. It still runs all kernels on one thread.

## Before that

| `small`, us a delivery | |
|---|---|
| First version | 6.9 to 7.6 |
| mimalloc, as in the node | 6.6 to 6.8 |
| Lanes found without a search | 6.7 to 7.9: lost in the noise |
| The SDK's own CBOR codec, and byte fields copied whole | 5.2 to 6.0 |

## What was kept

| Step | `small` | `node` | Runs |
|---|---|---|---|
| Start | 47.0, 47.3 | 73, 82 | Side by side, with huge pages |
| The kernel's structures (below) | 40.0, 40.2 | 57, 62 | The same runs |
| Memories looked up once; images by the line | 36.1, 37.5 | 55, 61 | The same runs |
| One codegen unit for the kernel and the sandbox | 39.8 to 37.2 | 67 to 62 | Side by side, medians of 6 and 3 |
| No repeated card marks | 37.2 to 35.0 | 62 to 60 | The same runs |
| Asks encoded on the guest's stack | 43.0 to 41.7 | 89.2 to 88.4 | Paired, means of 4 |
| No allocation for a lane's only message or a vat's only lane | 44.1 to 43.2 | 90.3 to 89.6 | Paired, means of 4 |

The last two are barely above the noise. The changes to the kernel's structures were made together, and not measured one by one:

- **Hashed lookups** for roots, tasks, running keys, the index of keys, vats and lanes. B-trees had been chosen because they
  never stop to rehash, have one order, and cannot be slowed by chosen keys. `Lookup` keeps the three in other ways: it grows a
  shard at a time, hides its order, and has a seed that clients do not know. With 2,100,000 keys added the longest batch was 1.1 ms.
  The price is memory, 270 B an idle contract against 199 and 57 B a key against 49, and that a slot's actors no longer lie
  together: moving one will take a scan.
- **A tree of rows for each actor**, with names of up to 38 bytes held in place and compared as numbers. A hold's path used to
  spill to the heap, and was cloned four times. An actor's first row now costs a whole node, about 900 B.
- **Young values.** A message, its lane's turn and its vat's turn each made and unmade an entry in a list of changes. Now they
  are tracked only if they outlive their batch. Tasks and holds do outlive it, and are still tracked.
- **Parcels.** A stream kept each frame in a B-tree, and searched a second for its position at every step. It now has a place
  in an array, and a ring of what it has sent, encoded once.
- **The open page of keys** was checked, copied and hashed whole, up to 4 KiB, by every batch in which a request ended. It is
  now a list of pieces, joined once.

Leaving out repeated marks had been [tried and put aside](sandbox-accounts.md) until it had a fuzzer. A repeated mark changes
nothing, not even fuel, so the unoptimised sandbox keeps them all and every test that compares the two levels checks it. So do
1,200 random programs of stores and branches. Seven deliberate mistakes in the analysis were each caught
by those. One thing they could not see: a limit on the size of an instrumented function now depended on the level, so two
replicas could have disagreed on refusing a module. Rereading found it, and the limit is taken with every mark in.

## What was not

- **Looking ahead.** A fifth of the `node` profile is waiting for table entries and values. A pass before the cranks looked up
  all of a batch's actors and tasks in tight loops, so that the misses would overlap. Paired: 89.6 to 87.9 in `node`, and 43.2 to
  44.3 in `small`. It decodes each message once more and fetches rows that are not wanted. It was not worth its code.
- **Thin LTO** over everything: 37.5 against 37.2 for one codegen unit in two crates, and four minutes of building. Its guest
  was an older one, 3% dearer, so it may gain that much. What it does for the rest of a node was not measured.
- **Huge pages** make `node` 11% cheaper (paired, 88.4 to 78.4) and `small` 4%. Nodes [have them off](the-shell.md) for the sake
  of memory, so the benchmark now does too. `MIMALLOC_ALLOW_THP=1` is the largest gain that is left for free.
- **Structs as CBOR arrays**, without their members' names: paired, 41.7 to 38.6 and 88.4 to 82.7, and 11% less fuel. That is the
  greater part of what a compact encoding would drop, and gains 7%, not the half that a bare sandbox had suggested. It is
  not worth state that an auditor cannot read. A whole new codec was not built.
- **Wrong guesses.** Comparing images by the line was first *slower* than by the run (3.0% of the profile against 1.7%): it read
  back wide what it had just stored narrow. What it saves is the many short `memcpy` calls. A path for one-byte pieces in the
  kernel's encoder could not be told from noise.

## Sealing

One buffer for a section's records, in place of three allocations each, took a record from 2.2 us to 1.8 or 2.0. Three quarters of
the rest is BLAKE3 stretching the old value and the new into 2 KiB each, already sixteen blocks at a time. By a count of
instructions, AES would be no faster without its widest forms; it was not built. What is left is to seal less often, so that
a busy firm's writes fall into one record.

## What stands in the way

The `node` profile, without huge pages, is flat:

| Share | |
|---|---|
| 20% | The guest's code |
| 20% | Waiting for cold entries and values |
| 8% | `memmove` and `memcmp` |
| 8% | The sandbox: images, cards and crossings |
| 6% | Allocating, from cold pages |
| 4% | Both hashes' share on the loop, and long checksums |
| The rest | Postcard, and the kernel's own logic in pieces of about 1% |

The shares are sums by hand over symbols, with much inlined, so take them as rough. No tuning will halve this. Only reasoned about:

- *Do not run a task for a reply that it will only put aside.* Two of a settlement's nine deliveries restore an image, store one
  reply of a `join`, and save the image again. If the guest could say which replies it needs together, that would be about a sixth.
- *Fewer kernels on a node, or larger batches.* The same work costs 35 us warm and local, and the gap is all cold state and packets.
- *Place a contract with one of its firms*, which would keep half of its messages off the streams.

The first of those was built later, and looking ahead came back with another layout under it: see [cold-state.md](cold-state.md).
