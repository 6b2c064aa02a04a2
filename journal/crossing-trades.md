# What a crossing trade costs

**Aims:** 65,000 instructions for a trade over four kernels, and fewer batches for the slowest trades. **The first is missed.** This page has only the protocol's part: [the trade on one kernel](one-turn.md) has its own.

**Method.** Callgrind counted `bench-kernel streams --settlements 1000` and `node --contracts 20000 --warm-up 4000`, in a release build with 32 units for the kernel. That inlines less than the build which gave 158,000.
Batches and bytes are from `bench-kernel surge --rate 150000 --settlements 450000 --headroom 60`, on 64 kernels with fuel to spare. Batches are counted over its last half. Each figure is one run, and none depends on a clock.

## Batches

| Percent of trades that take | 1 | 3 | 5 | More | Frames a trade |
|---|---|---|---|---|---|
| Clearing skew | 75.3 | 24.7 | 0 | 0 | 0.77 |
| Uniform | 1.6 | 98.4 | 0 | 0 | 2.95 |
| Moving, with contracts beside their buyers | 49.6 | 50.4 | 0 | 0 | 1.51 |
| Moving, with contracts anywhere | 25.1 | 49.2 | 25.7 | 0 | 3.01 |
| The same, with the join below | 25.1 | 74.9 | 0 | 0 | 3.00 |
| Thin funds, at whole firms | 1.2 | 76.1 | 17.7 | 5.0 | 3.93 |
| The same, with the join | 1.2 | 92.8 | 1.6 | 4.4 | 3.91 |

**A wrong guess** was that the time as a read, letting go or trials had added a round trip to the usual trade. They have not: a crossing trade is still a call, a reply and a commit.
So the p99 at the peak is the 96th percentile of trades with three batches, and only shorter batches and rides can lower it.

No batch of those three can go. The first logs the request, the second is the other firm's vote, and the third has the answer and its receipt. If the far kernel decided, the commit's message would go, but the contract would still answer in a third batch.

With thin funds the slow ones are refusals, which take nine batches or more. By the code, they wait one round trip for a flush, and then for the open debits to commit. To overlap the two gains nothing: the flush brings credits, and those must be outweighed too.

## What each change gained

| | Instructions: `streams` | `node` | `small` | Bytes on streams for a uniform trade |
|---|---|---|---|---|
| Before | 169,900 | 109,300 | 60,100 | 406 |
| Shorter messages, which are read once less | 162,500 | 108,000 | 59,900 | 302 |
| Tidewater calls the far firm first, and joins two far ones | 142,300 | 103,200 | 60,200 | 302 |

**Messages.** A letter's source is three short numbers. A frame leaves out the end of its lane that is the root's vat, and calls leave out their account and their caller's vat, since the letter has each already. About 4,000 of the instructions were the sampler of hot vats,
which decoded whole messages, and which samples far less often in a long run. Half of what is left of a call is its names and its argument.
On eight kernels, `small-bank` takes 2.4% fewer instructions for it, and `hot-fields` 2.0%. Their requests a round are the same, but for two overloaded cases of `hot-fields`, which lose 2.4% and 0.3%.

**The order of calls** is the app's gain and not the kernel's, so other apps get it only by doing the same. What precedes a far call runs twice, and the contract lies beside the firm that it called first. A trade that a firm asks for keeps its order, or its timing would betray the other's cash. So does one whose first firm is a branch, which may need its home.
The price is a round trip for a trade that the near firm rejects, which it could have done at once.

## Not built

| Design | Why not |
|---|---|
| The kernel guesses a reply and runs on, to find the next call | Every trade with one far call would run to its end twice |
| Keep a near callee's asks, and repeat those without its guest | It saves about 7,000, less the cost of keeping them, and the order of calls saves twice that |
| The far kernel decides | Two messages and no part. But the root would have to guess and lock, and reads, closes and recovery all rest on the root's deciding |

## What stands in the way

These were taken before both changes, of the 169,900.

| | |
|---|---|
| Guests and the sandbox, in about five runs of handlers | about 30,000 |
| Their asks, with the changes to escrows | 47,000 |
| The parts' commits | 13,000 |
| Hashing the batches; checksums | 8,400; 5,600 |
| Packets, in and out | 8,300 |
| Records, tapes, letters and turns | the rest, with no function over 2,000 |

A trade on one kernel took 60,000 in the same build. A crossing one does all of that, begins its contract twice, and writes each far account twice. So 65,000 needs the trade on one kernel at 25,000 first, and a root that [need not run again](bugs/dividend-takes-the-square-of-its-holders.md).
In the whole market only a quarter of the trades cross, and their messages, parts and commits are about a tenth of its instructions.
