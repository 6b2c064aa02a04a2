# Thin funds and moving firms

**Problem.** On [the rig of 96 nodes](rig.md), `--funding thin` and `--skew moving` are slow in every second. The load is half of saturation, so a kernel can do about twice an even share.

**Method.** `bench-kernel surge --kernels 32 --headroom 16 --settlements 20000` under callgrind, in the tests' profile. It counts the largest firm's kernel, and a hop takes 4 ms.
A rig of 24 single replicas showed both misses on `222e0743`: with thin funds the p99 was 0.3 to 1 s, and with moving firms 29 to 270 ms. But its calm seconds ranged from 18 to 241 ms
on that crowded machine, so it could compare no designs. **Nothing here was measured on 96 nodes, and both targets must be taken as still missed.**

| Case | Instructions | Over `cold` | p99 | Bytes on streams |
|---|---|---|---|---|
| `cold`: ample funds | 139 million | 1 | 12 ms | 125 |
| `thin`, split | 403 million | 2.9 | 28 ms | 398 |
| **`thin`, whole** | 361 million | 2.6 | 20 ms | 285 |
| `moving` | 534 million | 3.8 | 12 ms | 174 |
| `crowded`: the same contracts there, but no firm is hot | 401 million | 2.9 | 20 ms | 283 |
| `moving-plain`: hot firms, but contracts anywhere | 167 million | 1.2 | 20 ms | 318 |

## Thin funds

There were two causes.

- **Hops.** A quarter of all trades are between two large firms. Through branches, those went to a home three times: to hold, to apply and to commit. Seven hops against the usual three miss
  "twice usual" on any machine. So a change to an asset that is too scarce to lend now counts *against* a split, and calls go straight to the home, in five hops.
  An actor whose messages pile up still splits, since costly code is better run at branches. ([Now only a costly one does](thin-funds-on-busy-machines.md).) With `--headroom 3` the firm stays whole and the p99 is 20 ms. With 2 it falls behind, splits, and has 1,164 ms.
- **The home's work.** A refusal is exact, so all changes to an amount near zero must be ordered in one place, and that is a third of all trades. Deciding them is under a fifth of
  that kernel's instructions, and the rest is what any message costs. It needs 2.6 times an even share, and the rig has two.

[Many changes in one message](shares-in-one-table.md#what-is-still-missed) remains the design that could close that gap. An actor that has split before it runs short also stays split.

## Moving firms

The escrow is not the cause. With no hot firm at all, a sixth of the contracts already take 2.9 of the 3.8 shares. The other design, ids that do not place a contract beside its buyer, brings that kernel
to 1.2 shares, splits included, but gives every trade five hops. Only moving contracts to other kernels would have both.

## A cold start at full size

With `--kernels 64 --rate 135000 --headroom 3`, the p99 is 52 ms in the first 200 ms and 12 from then on. The largest firm's kernel then has about 1,700 deliveries in 200 ms, where an even share is 2,109.
So [the table of shares](shares-in-one-table.md) leaves no borrowing that shows.
