# The kernel's data path, a second time

**Problem.** After [the first round](direct-delivery.md), a settlement on a node's 64 kernels took half of c45a34cd's time. The aim was a fifth.
**It is still missed:** this round takes off about a sixth more, which makes about 0.4. That is a product of two ratios, since c45a34cd was not run again.
The aims for nine deliveries, a hot actor, replay and Savina are missed too.

**Method.** Instructions and misses are callgrind's inside `Kernel::run`, with the module of 8df1a4d7 on both sides. `node` is `bench-kernel node --contracts 30000 --warm-up 120000 --settlements 4000`.
Times are of two builds side by side on eight cores of an overloaded machine, where runs of one build differed by up to half.

## Roofline

`small` took 103,000 instructions and 7,400 misses of the instruction cache. That is one for every 14 instructions, or about one for every line of code that is run.
One delivery passes through some 90 KB of code, and the cache has 32. So no order of cranks helps, and only less code does.

Of `node`'s 132,000 instructions, the guest had 29,000, the sandbox about 12,000, and hashing and keys about 7,000. Those are 0.36 of the whole, and so about 0.18 of c45a34cd.
**A fifth would leave almost nothing for rows, the escrow, messages, queues and streams together.** It needs a far cheaper guest as well, and [that changes how apps are written](plain-codecs.md#what-is-left).

## What was built, and what each part gained

These were built together. Each row is the inclusive cost of the functions that the part replaced, in `node`, so rows overlap a little. The totals also include a rewrite of backpressure.

| Part | Instructions before | After |
|---|---|---|
| A write goes to where its read found the value. The journal's entries own nothing | 15,500 | 11,000 |
| The usual asks are read by hand, and go straight to their answers | 3,900 | 1,300 |
| A commit passes over alarms, fetches, undos and forwards unless there are some | 8,700 | 6,100 |
| Methods that were resolved lately are remembered as places in their manifest | 2,800 | 1,700 |
| A start is read by itself, and not as one case of a letter | 2,600 | 1,600 |
| A thread's kernels share a batch's buffers: the allocator | 3,500 | 2,500 |
| Entries are written after one check for room | 4,500 | 3,700 |
| Reads | 9,600 | 9,000 |
| **All of `node`** | **132,400** | **114,500** |
| All of `small`; of a notice to a hot actor | 103,000; 23,000 | 89,200; 19,700 |

A later step keeps the last actor's name beside its page, and has searches return numbers instead of entries: 110,200 to 108,800. The table of shares had landed in between.

| Time, as a share of that before | Median of six pairs | Range |
|---|---|---|
| `node`, 200,000 contracts, after 200,000 settlements | 0.82 | 0.68 to 0.91 |
| Its first 100,000 settlements. Most of this gain is the table of shares | 0.65 | 0.51 to 0.66 |
| Nine deliveries | 0.90 | 0.75 to 0.93 |
| `small` | 0.87 | 0.67 to 0.96 |
| Delivering to a hot actor | 0.81 | 0.68 to 1.11 |

The Savina programs take 0.92 of the instructions, of which the guests now have half. Their times were too noisy to show that.
Tidewater has since begun to emit an event for each settlement. With that, and with keys on disk, `small` takes 92,900.

## What was not built

This is less than a new path. These parts were designed, and dropped on estimates from the profile:

| Idea | What it could save of 114,500 | Why not |
|---|---|---|
| Live tasks stay out of the table | Under 1,000 | Isolation, the escrow and recovery all look tasks up |
| Letters and parcels in one ring | About 2,000 | A ring touches as many cold lines as the allocations that it replaces |
| Accounts in a table of their own | Perhaps 6,000 | A small firm's rows arrive with its page. In a table each would be a miss of its own |
| One flag for all rare mechanisms | A few hundred | Each test was already two or three instructions. What cost was the code around them, which is now out of line |

## Wrong guesses

- **That inlining the small routines was right.** Where every line misses, one shared copy of a checksum, a comparison or a short copy is cheaper. Misses fell by 18% and instructions by 14%.
- **That a write without a search would take 230 instructions.** It takes about 650. It still checks the actor and the row, takes a checksum, and copies the old value and the new.
- **That forced recovery was off the usual path.** Every reply passed over all of its task's open calls, to look for marks of lost batches.

## Other sizes

`bench-kernel scales`, in single runs. Each figure includes the guest.

| To read and write a row | us |
|---|---|
| 10 B, in a map of 100; of a million | 1.3; 1.8 |
| 1 kB; 100 kB | 3.2; 430 |

A row of 100 kB costs about twice as much for each byte as one of 1 kB. That was not profiled. The worst gap was in calls:

| Calls at once | 10 | 100 | 1,000 | 4,000 | 10,000, by four tasks |
|---|---|---|---|---|---|
| Fuel a call, before | 25,900 | 24,700 | 28,200 | 38,400 | |
| After | 25,900 | 25,500 | 26,400 | 26,500 | 30,800 |
| Time against 10 calls, before | 1 | 0.8 | 1.4 | 2.9 | |
| `join_all` polls only what was woken, and the kernel's list shortens at either end | 1 | 0.8 | 1.1 | 2.2 | 2.9 |
| No pass for marks, and a large task's instance is kept for its next run | 1 | 0.8 | 1.2 | 1.3 | 2.0 |

## Memory

A page's slot shrank from 40 bytes to 24, and a page with one value gets no spare room. An idle contract takes 160 and 162 B in two runs, where it took 177 and 178.

## What is left

- **A branch's accounts.** Finding one is three dependent misses, and a twentieth of `node`'s time.
- **Replay** was profiled at 8df1a4d7, and not timed again. Half of that history's deliveries open contracts. BLAKE3 has 13% of the time, about half of it for the root; fresh pages have 8%, and decompression 3%. The rest is the same flat profile.
- **The folders.** Ending their circle added about 300 lines. A few records of forced recovery now have public fields, since they lie below the code that uses them.
