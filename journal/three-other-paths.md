# Three other designs for the usual path

**Problem.** After [two rounds of trimming](kernel-second-design.md), `bench-kernel node` took 0.43 of c45a34cd's time. The aim was a fifth, and other designs had only been estimated.
Three were now built. **None comes near, so the aim is missed, and so are those for nine deliveries, a hot actor, replay and Savina.** What was kept gains about 3%.

**Method.** Instructions and misses are callgrind's inside `Kernel::run`, for `node --contracts 30000 --warm-up 120000 --settlements 4050` and for `small`. Times are of the quick build, with 200,000 contracts and as many
settlements to warm up. The machine was overloaded, and one build's runs differed by a third. So rivals either shared one core at the same time, three times over, or took turns every eight steps in one process. Every answer and the final books were right.
c45a34cd, replay and Savina were not run again.

## Roofline

A settlement took 112,000 instructions, so a fifth of c45a34cd is about 52,000.

| Part | Instructions |
|---|---|
| The guest | 23,000 |
| The sandbox | 12,000 |
| BLAKE3 | 7,500 |
| The escrow, with its rows | 17,500 |
| Messages, tasks, keys, queues, streams and commits | 52,000 |

The first three alone are four fifths of the aim. By time, no function has over 5%, and no single instruction over 2%. Earlier entries gave the guest 29,000, because callgrind has no names for BLAKE3's assembly either.

## The three designs

| Design | Commit | Time in `node` | In `small` | Instructions in `node` |
|---|---|---|---|---|
| A batch runs in stages | `2dfa7094` | 1.01, 1.05 | 1.04 | Not counted |
| Accounts have a table of their own | `007e6058` | 1.07 to 1.11 | 0.97 to 0.99 | 0.96 |
| A guest with no heap, futures or checks | `cfa8101d` | 0.85 to 0.91 | 0.76 to 0.79 | 0.82 |

**Stages.** A batch already takes in all its inputs, then fetches ahead for all, and hashes and answers at its end. This design added the middle: up to twelve turns run side by side, first every `settle`, then every `exchange`, and so on, each task on a live instance.
With batches eight times as large it took 1.00, and with nine deliveries 1.04. With four turns side by side, `small` missed the instruction cache 6,210 times a settlement instead of 6,260, because one stage's code does not fit either:

| A simulated instruction cache of | 32 KB | 64 KB | 128 KB | 256 KB |
|---|---|---|---|---|
| Misses a settlement, without stages | 6,260 | 5,100 | 2,610 | 600 |

Stages within a crank might fit. They were not built, since a batch of `node` has only two settlements to share anything.

**A table of accounts.** One probe found an account or a status, and pages were written back only at checkpoints. That work is not even in the figures. A write still has to be checksummed, journalled and put in the transcript, which is most of its cost.
It probably lost in `node` because a small firm's accounts no longer came with its page, which is fetched ahead.

**The guest by hand** makes the same asks as Tidewater, from fixed offsets, and traps on any refusal. It is no way to write apps. It shows the most that any SDK could gain under this interface, which would bring `node` to about 0.36.

## What was kept

| Change | Instructions saved in `node` |
|---|---|
| A write goes to the very bytes where its value was found | 1,300 |
| The allocator's shelves are plain lists | 800 |
| Long numbers are read out of line in the guest, and its buffer is made in line | 650, in `small` |
| Dirty cards are looked for only where some were marked | 450 |
| A static's card is marked once | 200 |
| A run's end is checked where it lies | 150 |
| The last four actors and 32 rows are remembered | None. It stays because names of over 46 bytes, such as those with a UUID, were searched for at every read. That gain was not measured |

Most were built together, so each figure is that of the functions which it changed. Cancels and conditions landed meanwhile and added about 700, of which Tidewater's `undo_by_hand` is a part.
With all of that, `node` takes 109,700 instructions and 0.92 to 0.98 of its time. `small` takes 0.99 to 1.01, nine deliveries 0.96 to 1.01, and a hot actor 0.95 to 0.99. Transfers, waits for funds and the keys' new directory then added at most 650.
The budgets in CI stay, since its own counts moved by under 1%.

## What else was switched off

| In `node`, without | Time |
|---|---|
| Fetching busy pages; the kernel's own fields; all but the start of each page | 1.03 each |
| Sampling heat | 1.00 |
| Keeping recent parcels for forced recovery | 0.99 |

To fetch a branch's account as its change begins gave 1.00.

## Wrong guesses

- **That a leaner read and write would save 9,000 instructions.** They saved 1,300. Of a read's 500, no line has over 60.
- **That the guest stood in the way.** It has a seventh of `node`'s time.

## What is left

No one design is worth more than a seventh. A fifth would take fewer things done for a trade: five runs, twenty crossings, and twenty reads and writes of rows.

## Size

Lines of source, with the tests that lie beside it:

| | c45a34cd | Now |
|---|---|---|
| The kernel | 24,200 | 41,500 |
| The Rust SDK and its macros | 10,300 | 11,000 |
| TypeScript's SDK and compiler | 7,800 | 5,200 |
| **All** | **42,200** | **57,700** |

They were to be smaller than before. **That is missed.** The escrow now has 7,300 of the kernel's lines, and the conversion of format 5 has 1,650. Keys on disk, closes, cancels and transfers are new too. A search for repeated passages found
73 pairs in the kernel, of which 58 are boilerplate and none of the others has over eight lines in a row. No public function is unused. Jams and congestion had gone already, and `suspects.rs` is about costly cranks, which the rule for admission does not cover.
