# A kernel whose state is always cold

## The problem

Inside a real node a replica spent about 95 us on a settlement, where one warm kernel spends 33. The `node` workload of `bench-kernel` gave
58 us on a quiet machine and 107 when its neighbours were using the shared cache, with the same instructions. So the gap was memory. The top of
the profile was first touches: a root value's bytes (5.5%), the allocator's free list (5.2%), a stored value (4.1%), a parcel's reference count (2.6%), a
row's tree (2.0%), the run queue's heap (2.0%). Each was a single miss with nothing beside it, and there were dozens in a settlement.

[Looking ahead had been tried](delivery-cost.md) and gained 2%. It could not know which rows a guest would ask for, and each value lay at the end
of its own chain of pointers. So the layout had to change first.

## What was built

These landed together, and were not measured one by one.

- **An actor is a page.** Its root value, rows and timers lie in order in one allocation of up to 4 KiB, and a large actor is a tree of such pages. To
  fetch a small actor is then to fetch whatever the guest may want, three steps from its name. A write moves bytes in place: no allocation,
  no reference count. Values over 1 KiB lie apart, or a write beside a megabyte would move it for the price of a write.
- **Changes are found by comparing pages.** A page is copied when first changed after a checkpoint, and again by the next, and the thread that seals
  compares the two sets. Splits, roll-backs and holds that come and go need no thought. The price is that `checkpoint()` is no longer free:
  it copies what changed. So 32 MiB of changed pages also brings on a checkpoint.
- **Looking ahead in steps** (`lookahead.rs`), with prefetch instructions: streams, parcels, keys, tasks and then actors, each step for the whole batch.
  The hash table hid its addresses, so actors and keys got an index of our own, of eight bytes an entry.
- **Scratch is given back after each batch.** The run queue, when empty, belonged to its kernel and was cold by the next turn. Now the kernels of a thread use the same memory.
- **The block that was freed last is used first** (`crates/allocator`), which is what makes that so. mimalloc walks all the holes of a page before it comes back to one.
  jemalloc has such a cache of its own; it was not tried, since ours is a hundred lines and adds nothing to a build.
- **Huge pages are on.** They had been [turned off](the-shell.md) for a few hundred megabytes, and gave 8 to 11%.
- **Tasks and running keys are tracked only if they live to see a checkpoint.** At first that held for any number, and a checkpoint of 50,000 new tasks stopped
  the kernel for 17 ms. Beyond 2,048 they are tracked as before.
- **A join's early replies wait in the kernel.** The SDK says which calls are awaited together, if they are bare calls. To know that from types
  alone, a `Call` is now `IntoFuture` and no longer a `Future`. Guessing it from a future's size and address was rejected: a wrapper that acts on the first reply can
  have both, and would then wait for ever. A settlement is still nine deliveries, and two of them run no guest.

Then the profile was of instructions again, and a tenth of them were postcard's, on both sides of the sandbox. The kernel now has its own reader and writer of the same
bytes, and the SDK writes its usual asks by hand. Tests hold both to the library. That took a guest's fuel down by 9%, kernel's charges included.

Kernels under an even load also reached their limits for a checkpoint in the same second. Each now takes its first one early by a share of its own.

## Figures

`347e49d` against `96859f3`, alternating, on an idle AMD EPYC with 32 cores; the median of three, and the range. The cluster's rows also hold all that changed in
the node between the two, and the later build checks callers and can migrate values, so they are not this work's alone.

| | Before | After |
|---|---|---|
| `bench-kernel small`, us a settlement | 38.7 (38.5 to 40.6) | 31.4 (30.5 to 31.5) |
| `bench-kernel node`, 18 deliveries a batch | 62.7 (59.0 to 66.2) | 43.4 (43.2 to 45.5) |
| `saturate-clearing`, 64 kernels, 500,000 contracts, 6 s: thousands settled a second | 41.9 (41.6 to 44.5) | 55.9 (52.0 to 57.9) |
| The same, us of CPU a settlement on all nodes | 566 (549 to 586) | 417 (410 to 431) |
| The same, MiB a node | 1,243 (1,215 to 1,258) | 1,453 (1,406 to 1,467) |
| `hot-actor`, thousands of deliveries a second | 214 (190 to 219) | 198 (186 to 208) |
| `flood-local-cheap`, others' p99 on the kernel, ms; 2.2 when quiet | 10.9 (10.2 to 12.1) | 6.7 (5.7 to 8.0) |
| The same across its stream; 7.4 when quiet | 24.8 (20.1 to 30.0) | 15.9 (15.4 to 16.8) |
| The same, the flood's own thousands a second | 197 (98 to 206) | 68 (67 to 71) |

On a crowded Intel Xeon, side by side, `node` went from 59 to 61 us to 36 to 38, and takes 34 with 56 deliveries a batch. Inside a real node there, the threads that run
kernels took 49 to 57 us a settlement on each replica in three runs, against about 95. An idle contract went from 270 B to 160.

**The aim of 30 us is missed, and so is the hot actor's**, which gained nothing: its state was never cold. The flood's neighbours are near their mark, and
no run met both halves of it. That checkpoints out of step lower the worst second was not measured; these runs are too short.

Huge pages have a price besides memory. With them the longest batch of `node --batch-ms 3` was 5.5 ms against 2.0, presumably while one is first cleared, for 35 us against 40.

## What gained nothing

Paired runs, on one core at the same time, as in [delivery-cost.md](delivery-cost.md); us a settlement, on two cores.

| Tried | Without | With | |
|---|---|---|---|
| Zeroing a guest's small freed blocks only when it waits | 29.9, 50.0 | 29.9, 49.6 | Removed. [It had lost before](guest-allocator.md), which I had not read |
| The guest at `opt-level` 3 with an inlining threshold of 500 | 29.9, 49.6 | 29.4, 48.4 | Not kept: the module grows by 38% |
| The kernel and sandbox built for AVX2 | 38.5, 38.1 | 38.1, 38.3 | Not kept |
| Fetching all of a large actor's page before searching it, and building names in place | 38.6, 39.2 | 38.5, 39.4 | Not kept |
| Wider fields and forced inlining, against stalls on copying what was just written | 30.4, 31.2 | 30.2, 31.0 | Not kept |

## Only reasoned about

- *Values inside the hash table's slots.* One miss, not three; but a slot's size would be tuned to one app, and fetched ahead the three cost little more.
- *A journal of all writes, in place of copies of pages.* Nothing to do at a checkpoint, but about 1.4 KB a settlement to keep until then.
- *Writes entering the chain by their checksums.* Hashing the chain is about 3% in all, and a diverged replica's evidence needs the bytes.
- *A cheaper root.* In a real node, sealing, compressing and writing together took about 3 us a settlement on each replica, off the crank loop. The lattice hash was a
  tenth of that or less, in one short run with 300,000 contracts; with more, fewer writes fall on the same record. It stayed.

## Wrong guesses

- **That the join would save a sixth.** The two cranks that it spares were the cheapest of the nine. Fuel a settlement did not visibly fall, since a check of the caller was added at the same time.
- **That wider instructions would help flat code.** That they do not suggests that the processor waits for branches and for code, not for arithmetic. There are no counters here to confirm it.

## What stands in the way

No symbol but `memmove` has over 4%, and no instruction much over 1%. Roughly: a quarter is the guest, a fifth messages (queues, streams, and a checksum and a reference count
for each), an eighth actors' pages, a tenth the sandbox. And a core whose other hardware thread is busy is much slower: the same binary gave 30 and 50 us above, on two cores in the same seconds.

Next would be a build guided by profiles, which suits flat code; messages that borrow from their batch instead of being copied out of it, checked and decoded twice; and
fetching ahead for messages that have waited for more than a batch, which today meet cold state just when the kernel is behind.

Sealing a record takes 1.6 us on the Xeon and 5.3 on the EPYC, which was seen too late to act on. The likely cause is that BLAKE3 stretches its output many blocks at a time only with
AVX-512. If so, the root is not cheap there, and stretching each record's hash with ChaCha, which is wide on any processor, is the first thing to try.
