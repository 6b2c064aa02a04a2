# Where a trade's time goes

**Aim:** 25,000 instructions for a trade on one kernel, and less time for each instruction in the whole market.
**Reached:** 58,400 instructions, from 59,900, so the aim is missed. The whole market takes 93,900, from 102,200, and 10 to 14% less time.

This follows [a trade as one turn](one-turn.md). No step of a trade went away: the gains are in waiting for memory, and in what a batch costs however small it is.

## How it was measured

Two release builds of `bench-kernel` ran the same module: 1b38cdb1, and that commit with these changes alone. Callgrind counted instructions.
The machine was crowded, so the two builds were timed side by side on one core, on each of three cores. Only the two times of a pair can be compared. No cluster has compared the builds.

| | Instructions before | After | µs before and after, in three pairs |
|---|---|---|---|
| `small`, a settlement | 59,866 | 58,435 | 11.0, 10.4; 8.1, 7.8; 9.8, 8.7 |
| `node`, a settlement | 102,183 | 93,905 | 20.6, 17.7; 18.1, 16.2; 20.1, 18.1 |
| `streams`, a settlement | 170,074 | 171,616 | 35.4, 34.6; 26.1, 25.0; 27.3, 25.9 |
| `hot-actor`, a notice | 22,671 | 22,713 | 2.64, 2.65; 2.14, 2.15; 2.19, 2.20, to deliver |
| `small` in TypeScript, a settlement | 965,689 | 963,654 | Not timed |

`node` was counted with 20,000 contracts, and timed with 200,000 and `--batch-ms 30`. With three deliveries a batch, an earlier build gained only 3 to 8%.
Replay was not timed. Fuel and the transcript's bytes are as they were. A module built with 627c58c1's SDK runs, in 58,533 instructions.

## What changed

Shares are of `node`'s time, by perf.

| Change | Gain |
|---|---|
| A batch's end reviews only the streams that moved, and all of them only when a peer may be overdue | 2.6% to 0.1%; 4,100 instructions |
| The look-ahead fetches the open transactions that replies and commits will resume, and an escrow's branch is found through its index | Look-ups: 2.1% to 0.9% |
| The sandbox's pool is locked once a batch. Each run took four atomic operations | 1.3% to 0.2% |
| A stream's standing and what was heard from a peer are read without serde | 1,500 instructions |
| The kernels that transactions await are a set of bits | 700 instructions |
| A turn's effects are cleared in place | 0.6% to 0.3% |
| The transcript is written in the thread's warm buffers and copied once; a write in place is undone at its cursor; a halt is one word, a cursor two | Not measured apart |

## What lost

| Idea | Result |
|---|---|
| The program's text on huge pages | 19.4, 21.8 and 20.5 µs against 20.0, 20.0 and 20.2: no gain |
| A guest's short copies in exact widths, so that loads can be forwarded from stores (4f2aae36) | 250 more instructions, and the guest's share rose from 20.0 to 20.6% |
| An actor remembers its last far row, for the look-ahead (4f2aae36) | The search fell from 3.2 to 2.8%, and the fetch cost 0.3% |

We guessed that removing stalls would gain a fifth. Loads that cannot be forwarded from a store do take a tenth of the warm time, but at about thirty places.

## What stands in the way

The profile is flat. Of a trade's 58,000 instructions, 27,700 are at different addresses, which is 120 KB of code; the whole market runs 51,000 different ones.
The guest takes 12,400, entering and resetting the sandbox 4,100, and crossing to the host 4,150. That is 21,000 of the 25,000 before the kernel reads a row. Escrows and rows take 14,000.
A nested call costs 6,500 in all, so the next large gain needs fewer calls in a trade, or calls that do not enter the guest.

On 320 machines the kernel's thread took about 72 µs a settlement at the peak and 38 when saturated. That would fit fetching its 250 KB of code again after each sleep, but no counter has confirmed it. If so, fewer and larger batches gain more than fewer instructions.
