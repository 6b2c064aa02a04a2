# Thin funds and hot fields on busy machines

**Problem.** `paced-thin --rate 70000` had a p99 of 0.8 to 6.8 s, where `627c58c1` had 0.07 to 0.16. `clearing` answered 17% fewer, with twice the p99.

**Method.** The machine was too busy to time: at 30,000 a second both builds had a p99 of seconds. So all figures here are counts of bare kernels. They had shown nothing, since each ran a batch in every round.
With `surge --slowness 4` each runs in one round of four, at random, and the seconds appear. A build that printed every wait and setback then showed where they went.

**Result.** [Timed on an idle machine](full-size-runs.md#on-one-machine), the waits of seconds are gone. Thin funds still have a higher p99 than at `627c58c1`, and `clearing` may still be slower.

## What was not the cause

| Suspect | Measurement |
|---|---|
| The removal of reservations | `627c58c1` had none either. With even batches, the busiest kernel takes 800 million instructions for 30,000 trades, and took 782 |
| The rules for lines | Tidewater's trades have no deadline, and no wait for a line was seen |
| [Refusals that are reads](refusals-are-reads.md), by their own cost | One trade in eight makes a second pass, which gives the home a tenth more deliveries. But a refusal now waits there twice, and that brought out the faults below |

## Thin funds

`surge --case thin --kernels 32 --settlements 100000 --rate 63000 --slowness 4 --reused 500000 --headroom 16`. Trades in turn would have 1,603 rejected. Each row lacks one change. Runs repeat exactly, but a small change can move the p99 by a tenth.

| Without | p99, ms | Refused for load | Rejected | The home's deliveries a trade | All kernels' fuel a trade |
|---|---|---|---|---|---|
| Any of them | 932 | 27,136 | 3,065 | 0.795 | 137,200 |
| 1. No split for a stall | 500 | 0 | 3,009 | 0.830 | 127,700 |
| 2. No lock for a short batch | 452 | 4,874 | 2,882 | 0.819 | 104,600 |
| 3. A lane for each that is woken | 404 | 0 | 3,026 | 0.767 | 101,400 |
| 4. The woken follow the new calls | 444 | 1,005 | 2,442 | 0.806 | 104,900 |
| **Nothing** | 400 | 0 | 2,941 | 0.790 | 102,700 |

1. **One stall split a thin firm for good.** Five hundred waiting calls were enough, which is 25 ms of the largest firm's. Its home then had as much to do, every root ran its code twice, and each refusal in doubt added up all open holds.
   A backlog now splits a firm with scarce assets only if deliveries there cost more than a turn.
2. **One batch without a debit locked the firm's cash.** That rule ends a circle of a few transactions, but a follow-up batch often has no commit. Some 800 trades then queued, and their method went on trial. It now needs 32 holders or fewer.
   A refusal whose 250 ms end during a stall also looks first at the debits that have come.
3. **All that were woken shared one lane,** beside a lane for each new call. While the home had a standing queue, single wakes waited for up to 2.6 s. That needs overload, so the table does not show it.
   With 64 kernels, `--slowness 6 --headroom 40` and 200,000 trades, an admitted trade's p99 falls from 1,116 to 808 ms.
4. **But the woken must not go first.** They would take the funds that the batch's commits have brought, and new calls would be short in their place, and be asked twice. So they line up behind the batch's inputs, and a refusal that stands runs in the batch that shows it.
5. **The home passed for flooded,** by its calls' backlog and by that one lane: 55% of its fuel. Its leader then gives batches as little as a sixteenth of the usual fuel, where it would give four times as much. That makes both the standing queue and the batches with no commit.
   Transactions' messages are awaited, and no longer count. Bare kernels have no leader, so **only the signal was measured, and not the gain.**

| Tried and dropped | Why |
|---|---|
| Urgent wakes | First refusals rose from 32,000 to 55,000 in 250,000 trades, and the home's deliveries from 0.73 to 0.84 |
| Lanes without the order of 4 | 44,000 and 0.81 |

## Hot fields

`hot-fields` replaced each refused trade by another, mostly an easier one, and so hid the loss. Real clients pause and send the same. With 200 such clients, rounds of 2 ms, 15,000 trades and three seeds:

| A lock's queue may take | Trades a round | Refused |
|---|---|---|
| `627c58c1`: a second | 5.86, 5.67, 5.42 | 0 |
| 200 ms, by [one budget](waits-and-budgets.md#one-budget) | 5.04, 4.69, 4.71 | 2,503 to 2,964 |
| A second again | 5.86, 5.75, 5.39 | 0 |

Most of a fixed number of clients end up at the second firm's lock, for about 700 ms. That is no overload, and a refusal only adds its pause. So such a queue may take a second until some queue is known to be full, and 200 ms from then on, for as long as it lasts.
Its pace is taken over that second too, so that one stall does not lower its limit. Putting no request on trial gained nothing.

## Costs, and what is left

- A lock that is overloaded lets waits grow to a second once, before they fall to 200 ms. One that is very slow admits its first 256 for up to a second, and not for 200 ms.
- With uneven batches more trades are rejected than with the woken first, since fewer get a third chance. With 64 kernels it is 3.3%, against 3.2% before and 3.7% at `627c58c1`.
- A rejection at a busy asset takes eleven hops, and took five when it could be wrong. Three trades in a hundred are rejected, so the p99 stays above the old one: 176 ms against 128 with 64 kernels and `--slowness 3 --headroom 40`, and 212 before these changes.
- The home still makes over four even shares of the deliveries. A firm that has split before it runs short stays split, and its refusals still add up all open holds.
