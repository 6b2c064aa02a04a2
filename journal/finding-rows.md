# Finding a row, and the pauses that were page faults

## The problem

Split firms gave each kernel five branches of 2,000 rows. In a saturated cluster of 64 kernels, the functions of the actors' store took about 17% of
all CPU. Nearly all of the time in the two largest was spent on single loads: the index, a slot, a page's head, a tree's nodes, and each step of a bisection.
A small test program showed why. On this virtual machine one miss costs about 240 ns, and a line that is fetched ahead, beside others, about 10.
So twenty lines fetched in vain cost less than one miss.

`bench-kernel node` still had the first protocol's shape, so it was changed first: split firms, contracts beside their firms, and the generator's skew.
Its profile then showed the same functions at about the same shares. `--beside-buyer` gives one kernel a sixth of the settlements.

## What was built

- **A page lists 16 bits of each entry's hash**, so a read compares one name and bisects nothing. That adds two bytes to each entry.
- **An index leads from a large actor's row to its page.** Only scans and new rows use the tree. Such an actor's pages are split at 1 KiB, not 4,
  so that fetching one, copying it for a checkpoint and moving its tail are cheap.
- **The last actor that was found is remembered**, since a crank asks for one many times.
- **A small index says which actors have a branch here.** To locate an actor that has none used to build an id and miss in the large index.
- **The look-ahead fetches more**: the actor that a receiver lives beside, the local caller of a task that will resume, and the pages of large actors that
  recent batches kept writing. On x86-64 it now fetches into the first cache, which in the test program was up to twice as fast for small groups.
- **A thread maps huge pages ahead of the heap** (`allocator/src/fresh.rs`). See below.

## Figures

All are from a shared, heavily loaded machine, so only the ratios mean anything. The builds ran at the same time on the same core, on three cores:
`node --contracts 200000 --settlements 120000 --batch-ms 5`, with the same module. The second and third rows are from one run, and the last two from another.

| | CPU a settlement, against the start | Longest batch | Longest checkpoint |
|---|---|---|---|
| The start | 1 | 6.2 to 7.7 ms | 4.4 to 5.9 ms |
| Hashes, both indexes, and the neighbor | 0.92 to 0.96 | 5.7 to 6.2 | 4.6 to 6.0 |
| And busy pages, the first cache, and plain loops in place of closures | 0.85 to 0.89 | 5.9 to 6.0 | 4.5 to 5.5 |
| And memory mapped ahead, by a thread whose time is not counted | 0.82 to 0.83 | 1.2 to 2.0 | 0.2 to 0.3 |
| And the local caller | 0.80 to 0.81 | 1.3 to 2.7 | 0.3 to 0.4 |

With `--beside-buyer`, in single runs side by side, the busiest kernel took 0.73 to 0.75 of its time, and 0.94 when it was behind.
In a cluster of three nodes the store's share of all CPU fell from about 17% to 11%, before the last row's change.

The price is memory for large actors: by arithmetic, 11 to 16 bytes a row for the index and about 150 for each further page, which nearly doubles a map of 35-byte rows.
Adding a row to a large actor, and so restoring one, also writes the index. Neither was measured.

## The pauses

A checkpoint seemed to take 5 ms to copy a megabyte or two, and every run had a batch as long. Both were the first touch of a fresh huge page, which takes
4 to 5 ms here, presumably because the host maps its 512 small pages one by one. With another thread doing that ahead, a node's threads that run kernels
spend under 0.1% of its CPU on clearing pages. A purged page that is used again, or the first of a new region, still stops its thread, and some runs still had one batch of 6 ms.

The copy itself takes about a millisecond for 4 MiB, so a node now asks for a checkpoint at 8 MiB of changed pages instead of 32. A kernel that writes to many
scattered actors of a few KiB takes up to four times as many checkpoints for that. Two ways to make the copy vanish were only reasoned about. Shared pages with reference counts
move the cost to an allocation at each first write, and a free on another thread. Copying ahead of time copies busy pages again and again.

## What holds the memory

A saturated node with 500,000 contracts reaches about 1,900 MiB. This is a partial account.

- **The compiler's threads keep what they used.** `bench-kernel small` holds 493 MiB with 32 of them, 126 with four, and 326 with 32 and no huge pages. They live for ever, and
  it would be worth ending them after a compilation. That was not done, and not measured in a node.
- **The log stays in memory from the checkpoint before the last**, which is up to 16 MiB for each kernel. With checkpoints at 2 MiB a node reached 1,733 MiB instead of 1,917, in a faster run.
- **Keys** take 43 to 102 bytes each for their whole window, so 100 to 250 MiB in such a run, by arithmetic.

## What gained nothing

None of these was kept.

| Tried | Against the build without it |
|---|---|
| Fetching ahead for the messages that earlier batches left in the queue | 0.98 to 1.01 on the busiest kernel when it is behind, and 1.00 to 1.01 with all 64 behind |
| Filling in the undo record where it lies, with the actor's name once a crank | 1.00 to 1.01 on one warm kernel |
| Purging memory after 10 s and only in whole huge pages | Under half as many faults in a node, but the same CPU a settlement: 144.3 us against 143.6 |

What is left of the store is about a tenth of a kernel's time, warm or cold. A row of a large actor still takes three misses in a row: the index, the slot and the page.
