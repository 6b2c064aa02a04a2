# Reservations: scarce assets with no part at the home

**They were taken out again.** The code is at `ebe0c4f3`. [The last section](#why-they-were-taken-out) says why, and the others describe them as they were.

**Problem.** With `--funding thin` the largest firm's kernel made fifteen times the deliveries of the median one, and took in twenty times its bytes. A third of all trades had a part there: a guest's run, locks, a record, a reply and a `Commit`.
On 320 machines the p99 was the clients' timeout. On one crowded machine, `paced-thin --rate 70000 --seconds 10` settled 45,000 a second with 627c58c1 and 23,000 with 1b38cdb1, once each.

**Method.** `bench-kernel surge --case thin --rate 135000 --headroom 30`: 64 bare kernels, and 4 ms for each hop. It now prints each figure for the busiest and the median kernel, and `--pause-ms` stops the busiest one.
Counts are of 200,000 trades. Instructions are callgrind's for 60,000, so they include the split and the first use of every row. `--counted` chooses the kernel.

## What cannot be spread

Sales that are rejected for want of shares leave purchases in excess, so a thin firm's cash drifts down and then stays near zero. Every leg changes cash, and a refusal is exact. So all legs of that firm must be ordered in one place.
The limit is two accounts read and written twice, and some 50 bytes, for each.

| Design | Verdict |
|---|---|
| A home for each asset, by its name | Not built. Cash would still have one, and a leg would need two |
| Send the debit to where the rights are | Not built. Near zero no branch has enough, and a refusal needs them all |
| Branches keep what they earn, and net it | Not built. Each of 900 refusals a second would need a recall from 64 kernels |
| The home decides, as the last agent | Not built. It saves the `Commit` but keeps the guest and the call, and every reader of decisions would have to learn of it |
| Lend just one change's rights, and count the branch as a borrower | Not built. A caller that is short at the home would recall them, which sends their roots to the home too, where some are short in turn |
| **Reserve at the home, and make the change at the branch** | Chosen |

The change is made at the branch, so reads, closes, merges and recoveries need nothing new. At the home a reservation is a holder of the usual locks, so the rules for refusals see it as they see a part.
An ask that is short is not simply declined, since the call would then cost a round trip more, and as much as ten reservations.

## What it gained

| For each trade of the market | The busiest kernel, before | After | The median, before | After | All, before | After |
|---|---|---|---|---|---|---|
| Deliveries | 0.657 | 0.161 | 0.044 | 0.051 | 4.60 | 3.69 |
| Messages in and out | 1.08 | 0.39 | 0.076 | 0.047 | 7.7 | 4.3 |
| Bytes of its batches | 98 | 29 | 4.8 | 3.9 | 591 | 338 |
| Bytes sent | 33 | 11 | 6.4 | 3.1 | 476 | 224 |
| Fuel | 8,237 | 3,953 | 1,303 | 1,671 | 101,400 | 110,100 |
| Instructions | 16,500 | 10,700 | 1,990 | 3,040 | | |

That is the first commit of reservations alone. About a fifth of the busiest kernel's instructions there are from before the split, and over a quarter are its even share as a root.
With the asks for rights as below, and with the shorter messages of transactions, the two kernels take 10,500 and 2,830.

| | Before | After |
|---|---|---|
| p99 of the last half | 40 ms | 28 |
| Rejected, where trades in turn would have 1.76% | 2.25% | 1.87% |
| With a pause of 300 ms: rejected; refused | 3.24%; 2,263 | 2.49%; 0 |
| The same: the busiest kernel's deliveries in the 400 ms from 600 | 56,274 | 11,630 |

## Wrong guesses

- That the home would take 6,000 instructions for a leg. It takes about 18,000, and finding and writing rows is half of that.
- That the sum over all kernels would fall too. A root now runs the firm's code twice, where the home ran it once, and every branch gets a row for every asset that it uses.
- That a branch could remember its asks for rights as before, in the account's row. With 2,000 symbols nearly every leg is the first in 1.6 s, and those writes were 8% of the median kernel's work. Now one open ask for each asset carries the wish.
- That the stream's own backpressure would bound the asks. Many are one frame, so 450 of 450 trades waited for a home that was down. Beyond a quarter of a window of unanswered asks, roots now call.

## Moving firms

A contract's id names its kernel, so a busy buyer's kernel has a sixth of all requests, and no split can change that. With `--case moving` it makes 0.275 deliveries a trade: 0.167 requests, half of which come back from another kernel, and its even share of the others.
A tenth of its instructions in the first half second went to the table of shares, which is checked whole at each first use of an asset. That table had 5 KB, and one with random names has 15 to 24. The check now uses the processor's CRC, which takes the look-ups from 135 million instructions to 62, of 1,282 million in all.

| Not built | Why |
|---|---|
| Contracts elsewhere | Their routes are public and stored |
| A root goes on as if it had its reservation, and asks for both firms' at once | It saves 18% of thin trades a round trip. But the slowest are those that are short, and it would run more code in vain |
| Split at fewer changes | A firm is whole for 28 ms after it becomes hot, of which the count takes 12 and the messages 16. That leaves a p99 of 20 ms in the first 200, so it is not why a first second takes 130 to 630 on real machines |

## How it was checked

The model has a branch make a reserved change through every order of recalls, merges, lines and reads. The oracle's own seeds seldom reach a reservation, so four of its cases do, in every interleaving.
750 further random stories began with split purses whose rights were recalled. All but one reached a reservation, and all had a serial order.

## What is left

**No cluster has shown the gain yet.** One machine with a load average of 90 gave the nodes 5 to 7 cores. There `paced-thin --rate 70000` collapsed before and after: 21,000 settled a second at 315 µs with 5.4% rejected, and 11,000 at 432 µs with 2.3%.
No thread was full in a second run, and its profile was flat. So where all kernels share too few cores, the roots' extra work may cost more than the home saves.

The busiest kernel with moving firms still takes 20,200 instructions for each trade of the market in the first half second, and the median 1,270. Only a cheaper trade helps there.

The first second on 320 machines is not explained. There 13% of trades took 110 to 540 ms, while reads had a p99 of 57. It is also the first second in which kernels send each other much, so a run that first has uniform traffic would tell cold paths from the split.

A part of a transaction, a root that takes locks and a workflow still call the home. So does a second change to one actor in the same transaction.

## Why they were taken out

They had come with a second change: thin firms split. One build with a switch for each ran `surge --case thin --rate 135000 --headroom 30` with 100,000 trades, of which 1,201 would be rejected in turn.
CPU is of a quick build on a busy machine, and the other figures are counts.

| For each trade of the market | Reservations | Thin firms split, and call their homes | Neither |
|---|---|---|---|
| Deliveries: the busiest kernel; all | 0.17; 3.7 | 0.67; 4.6 | 0.65; 4.6 |
| Fuel: the busiest; the median; all | 4,036; 1,552; 104,500 | 7,313; 1,538; 111,700 | 8,078; 1,134; 91,400 |
| CPU in ns: the same | 3,230; 980; 68,500 | 5,541; 901; 71,500 | 5,567; 642; 57,300 |
| Trades of two round trips or more | 19.8% | 22.2% | 3.9% |
| p99 of the last half | 28 ms | 44 | 36 |
| Rejected | 1,478 | 1,751 | 1,698 |

They halve the busiest kernel's work. But all kernels together do a fifth more, five times as many trades take a second round trip, and each read of a thin firm needs every kernel.
[At full size](full-size-runs.md) that gained nothing, and on one machine the p99 was two to seven times as long. They had also brought two bugs, with 1,100 lines. That is no clear win.
A split without them is the worst of the three, so scarce changes count against a split again.

The check of a split's table by CRC, the figures for each kernel and [one fix](bugs/split-home-refuses-for-a-failed-trade.md) stay. The tests and the oracle's four cases now run on calls to the home.
