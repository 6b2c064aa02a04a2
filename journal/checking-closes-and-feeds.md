# An independent check of closes, feeds and look-ups

It read the code against [closing.md](../docs/operations/closing.md) and [feeds.md](../docs/guide/feeds.md), and recorded what clients saw while nodes failed. It found three bugs:
[one in closes](bugs/close-misses-a-credit.md) and [one in look-ups](bugs/decision-hides-a-later-call.md) by reading, and [one in feeds](bugs/new-feed-has-expired.md) in its first run, which that ended.

Three more runs, also before the fixes, had 3 nodes and 6 kernels on a busy machine, under `tidewater load` at 4,000 requests a second for 70 s: one with `--skew clearing --funding thin`, and two with `--skew moving`.
Firms were split and merged at random, 476 times. Every ten seconds a node was paused (7 times), killed (3), or killed and its index deleted (11).

| Promise | Record | Wrong |
|---|---|---|
| At a close, cash and every symbol add up | 140 closes, each against one before the load. Another 12 failed with `trades_open` | 0 |
| A read at a snapshot equals its table, and shows no hold | 180 balances | 0 |
| A hold loses and refuses nothing | 764,000 trades, with the generator's own check of answers and books | 0, and none given up |
| A feed has no gap or repeat, and one order | 2,214 trades, some of a firm with itself. Two followers resumed at any node, and each node was read from the start at the end | 0 |
| A look-up gives the call's own answer | 4,243, half of them right after that answer | 0 |

Tokens, lists, restores and vouches were only read.
