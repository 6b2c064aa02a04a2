# What a settlement adds to the history

**Problem.** `history-size --rate 15000 --seconds 30` once gave [158 and 169 B a settlement](shares-in-one-table.md), against 97 at c45a34cd. The aim is no worse.

**That did not show again,** and format 6 was left as it is. These runs are of `222e0743`, on three nodes of one busy machine:

| Load | Format 6: B, and batches a settlement | c45a34cd |
|---|---|---|
| 15,000 a second, on a disk | 83, 84, 84, 88; 0.12 to 0.20 | 89; 0.08 |
| The same in memory, on eight cores | 90; 0.23 | 100; 0.23 |
| The same for 20 s, with eight threads for consensus | 88; 0.16 | 97; 0.05 |
| 2,000 a second for 20 s, where the module weighs more | 302; 2.01 | 384; 1.93 |

One kernel's segments were taken apart, and each kind of field was compressed by itself:

| | B each | For each request to settle |
|---|---|---|
| A request to settle; to open | 26; 33 | 1; 0.56 |
| A call from another kernel; its reply | 56; 26 | 0.22 each |
| A packet's head | 6 | 0.35 to 0.41 |
| Messages between the parts of a firm | 36 | Under 0.001 |
| **A batch:** its hash 32, seed 9, checksum 8, and the rest 3 | **52** | 0.15 to 0.23 |

So the number of batches decides, and that follows the machine. To reach 158 B takes about 1.4 batches a settlement, which is one for every input. **That this is what happened is an inference:** those runs' counts of batches were not kept.
It would happen where [the beat](the-beat.md) never starts. Each of a node's threads for consensus has its own beat and counts only its own inputs, so a machine with many idle cores may have none at this load.

| Considered | Why not |
|---|---|
| Keep only a few bytes of most hashes | Receipts, cuts, exports and signatures go by any batch's hash, without a replay |
| Leave out the checksum | It saves 1 to 2 B a settlement under load, and it is what covers a batch from the leader's memory on |
| Start the beat sooner | It adds a millisecond to each hop on an idle machine, and no idle machine was at hand to weigh that |
