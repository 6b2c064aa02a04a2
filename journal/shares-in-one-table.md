# A split's shares in one table

**Problem.** A firm with 2,000 symbols [lent each on first use](the-kernels-escrow.md#how-much-to-lend-ahead), so a fresh split
[overloaded the home](bugs/split-firm-overloads-its-home.md) that it was meant to relieve. On [the rig](rig.md), cold starts, moving firms and thin funds all missed their targets.

**Roofline.** All branches get the same shares. So the home must read 2,000 accounts once, and send 64 copies of one list. No row need be written for any of the
128,000 pairs of asset and branch until it is used, and a merge need bring back only those that were.

**Method.** `bench-kernel surge` runs Tidewater on kernels that each get a fixed budget of fuel in rounds of 4 ms, so its figures are the same on any machine. Unless said, there are
64 kernels with twice the fuel that an even share of 25,000 trades a second takes, for two seconds. Such a kernel is slower than any real one, and a refused trade is sent again every 100 ms.
Fuel leaves out packets, so callgrind also counted the home's kernel, in the tests' profile, with `--kernels 32 --headroom 16 --settlements 20000`. Clusters ran on eight cores
of a crowded machine, once each. **Nothing here was measured on the rig of 96 nodes.**

## Handing out

| A cold start | On first use, and by pages (`8df1a4d7`) | **One table** |
|---|---|---|
| p99 of all trades; of the later half | 10,532 ms; 9,304 | 760 ms; 16 |
| Refusals | 1,166,776 | 0 |
| Deliveries of the home's kernel | 26,961 | 4,171, where an even share is 3,906 |
| Its instructions | 420 million | 147 million |
| Bytes on streams, for each trade | 882 | 106 |
| p99 with `--case moving-plain`, over four seconds | 58,084 ms | 784 ms |
| Compressed logs of `bench-kernel sizes --contracts 100000`, for each settlement | 132 B | 46 B |
| The home's fuel for the merge | 171 million | 34 million |
| The home's fuel with `--kernels 1024 --rate 8000 --headroom 1000` | 174 million | 46 million |

The table is a finite state transducer of the `fst` crate, in one row. For 2,000 assets it has 136 bytes with the generator's names and equal amounts, which flatters it. It has
15 KB with random tickers and amounts, and 24 KB with random ISINs. Only the first kind was run.

The shares are in no account. The home's rights are its account's less one share for each open branch, so a branch that closes returns its unused shares by being gone.
The room that branches begin with always worked so, and the model needed little change. As with room, the home may be overdrawn by one share while a branch is between two pages of its merge.

Not built: a table that only branches keep, with the loans written into the home's accounts. Each branch would have to return 2,000 unused shares at the merge.

A scarce asset must not be in the table, since its recall takes two messages for each kernel. The home keeps one byte, a running median of the size of each change's smallest amount,
and lists an asset if a share exceeds that. It used to go by the one change that made it hot, which may be of a single share.

## What else changed, each by itself

| Change | Gain |
|---|---|
| Messages between parts are postcard | A merge's messages went from 2,001 KiB to 852. CBOR had been 9% of the home's instructions with thin funds. A cold start gains nothing |
| A merge that began by itself pauses after each branch | The home's busiest 200 ms went from 96% of its fuel to 40% |
| Any frame shows that a kernel is up, since the answer to a ping waits behind a swamped home's packets | `cold-start-collapse` first saw the split in second 2, not 4. It had 2 and 5 slow seconds, not 7. The machine's load differed between those runs |
| Senders take on little for a kernel that has been silent for 400 ms | After a stall of 4 s the home's kernel is full for 2.4 s, not 4.2 (`--case stall --kernels 32 --headroom 4 --settlements 200000`). The one rule of backpressure came between those two runs too |

## What is still missed

On 24 small nodes, at 11,164 requests a second and a usual p99 of 53 ms:

| Workload | Figures | |
|---|---|---|
| `small-cold-start` | No slow second, and nothing given up | Met |
| `small-cold-stall` | Usual after 2 s, and 3,751 given up | Missed. Clients give up 1 s after the pause ends, and the stalled kernel has 4 s of its own requests to run |
| `small-moving` | Nothing given up. At worst 3.6 and 31 times usual in two runs, and 6.4 with plain ids | Missed, or not shown: seconds far from any change were as slow |
| `small-thin` | All answered, and 0.02 points more rejected than unsplit. The p99 rose to 1.4 s | The wait is missed |

**History.** `history-size --rate 15000 --seconds 30` gave 158 and 169 bytes a settlement, against 97 at `c45a34cd`, so that target is still missed. The same market on one node
for 20 s gave 110 against 107. The cause of the rest on three nodes was not found. [Later runs](history-size.md) gave 83 to 90.

**Moving firms.** The split is no longer the cost. But contracts lie beside their buyer, so one kernel has a sixth of all requests. With `--case moving --headroom 16` it needs 8.3 times
an even share of fuel, and the p99 is then 20 ms or less throughout. A real kernel must have that much to spare, until contracts can be moved.

**Thin funds.** An actor now lends nothing for a change if one of its assets must stay at the home, so few recalls are left. But a third of all trades need the first firm's home,
and a quarter of those need it twice. Its kernel then takes three times the instructions that it does with ample funds.

| Thin funds | The home's instructions | p99 | Bytes on streams |
|---|---|---|---|
| The branch asks the home | 447 million | 28 ms | 398 |
| Calls go straight to the home, since the firm never splits | 405 million | 20 ms | 285 |

So splitting still costs such a firm a little. The profile is flat: deciding and ending holds are a fifth of it, and most of the rest is what any message costs.

| Not built | Why |
|---|---|
| Many changes in one message | This is the next design, and might halve the home's work. A branch has only a few changes for each packet, so it would have to wait for one answer before it sends more. Undo and forced recovery go by single calls |
| Each scarce asset is lent whole to one branch | Every leg also changes cash. In random walks like those of `--funding thin`, cash was too scarce to lend for 7 to 65% of a run, and then all legs need one place again |

## Wrong guesses

- That a message with no guest is far cheaper for the home than a call to its handler. It costs about as much.
- That an actor with few assets can lend all of them, since its recalls are few. A fault test needs one that is nearly gone to be refused while another kernel is down.
- That the simulator's stories cover its seeds. Its judge read every message between parts as JSON, and only seeds that lost a table found that.
- That a row with a right checksum is well formed. The drill of `crank fault diverge` alters a row before its checksum is made, and a replica then panicked on its table.
