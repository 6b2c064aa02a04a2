# What a request costs at the edges

The generator took 20 µs of CPU a request, and the nodes' HTTP threads 13 to 15 µs a settlement. The aims were a third of the first, and under 5 µs.

Figures are from eight cores of a very busy virtual machine, with three nodes and `bench/run saturate-wide --contracts 200000 --seconds 8`. Unless said, each
is one run, and runs of one build differ by a tenth. A thread's share is from `perf`.

## Roofline

A line has 130 bytes and its answer 220. Writing one and parsing the other takes about 1 µs. With 8,192 requests in flight, nothing that belongs to a
request is still in the cache when its answer comes. The generator touches about 25 cold lines of memory for each, and the server about 8, which is 2.5 and
0.8 µs. So the floors are about 3.5 µs for the generator and 2 for the server. These are estimates.

On top comes a cost for each wake-up and write, and not for each request. It is tens of microseconds here. The same code that took 23 µs a request at
24,000 a second took 6.3 while it opened contracts at 150,000, which needs no books. So both figures fall by themselves as the kernel gets faster.

## The generator and the Rust client

| Change, each on top of the last | µs a request |
|---|---|
| c45a34cd | 23.4 |
| The nodes' allocator in place of the system's; no scan for deadlines at every tick | 17.4 |
| Books in flat arrays in place of B-trees, two locks a trade in place of four, and no word that all threads write at every answer | 15.6 |
| One allocation for a request, its line written by hand, and reads' futures boxed | 13.0 |
| Every account opened before the run. It removed page faults, 5 to 9% of the profile | within the noise |
| One thread for five cores, so two here in place of four: half the writes and a third of the wake-ups | 9.2 |

In two alternating pairs against the same nodes, at about 45,000 requests a second, the old generator took 18.6 and 18.2 µs, and the new one 8.1 and 7.2.
Then the nodes' new admission made replies come in smaller batches, and wake-ups doubled: 17.7 and 18.2 µs against 10.6 and 9.9. **So the aim of a third is missed at this
rate, by the cost of being woken.** At a set rate of 15,000 a second, where nearly every request has a wake-up of its own, it takes 28 µs.

A second design has a few lines wait for more while many are unanswered, as in Nagle's algorithm. It made a quarter as many writes, and took the nodes' HTTP threads from 9.0 to
7.3 µs, so it stayed. The generator's own CPU did not change beyond the noise, since it is woken as often. Waits at a set rate were no longer, in two pairs.

No check was dropped. The digest that the checker keeps of a batch's hash went from 64 bits to 40, and a gap may be reported 0.1 ms too long.

What is left is flat: the operating system 19%, the books 16%, JSON 15%, and futures and channels 12%. The next step would be an interface without a future
for each request, which only this generator would use.

**The generator's limits.** At 10 µs a thread sends 100,000 requests a second, and 32 cores give it six. `saturate-wide` keeps 8,192 in flight, which allows 350,000
settlements a second only if the mean wait is under 21 ms. If the nodes have idle cores at that wait, give both builds a larger `--in-flight`.

## The server

| Change | HTTP threads |
|---|---|
| c45a34cd, and just before these changes | 13.3 and 10.0 µs a settlement |
| Receipts written by hand, results touched in a row before they are read, shared watches polled only when woken; measured together with the next | 7% less while opening contracts |
| **Lost:** answers gather for a sixteenth of their wait, 1 to 4 ms | Streams wrote no less often, and throughput fell by up to a tenth |
| Operations go to the node's thread encoded, so that no block is freed by another thread | 0.6 µs less while opening contracts, of which the node's thread may have gained 0.35 |
| All that stayed, with the generator's two threads | 5.7 µs a settlement at 34,000 a second |
| The same with the nodes' new admission, and lines that gather in the client | 7.3 µs at 33,000 a second, which misses the aim. It is 3.5 µs for each contract opened at 115,000 a second |

Gathering lost because replies already come in batches. The commit "Let a busy stream's slow answers leave together" has it. That was before the new admission, so it may be worth trying again.

A wrong guess: `perf report --comm clients --sort sym` showed a fifth of the time in the allocator's collection of blocks that other threads had freed. That
command adds other threads' samples to a symbol. With `--sort comm,sym` it is 5%, and the largest cost is being woken.

## Plain HTTP, Python and TypeScript

`bench/run plain-http`, `python-client` and `typescript-client`. The nodes also got faster between the two columns, so trust the client's CPU.

| | c45a34cd: settled a second | µs in the client | Now | µs in the client |
|---|---|---|---|---|
| Python, one call at a time | 48 | 2,375 | 148 | 816 |
| Python, 32 threads | 181 | 3,439 | 1,521 | 765 |
| Python, batches | 6,425 | 54 | 9,977 | 36 |
| TypeScript, 1,000 calls at once | 3,435 | 292 | 17,612 | 53 |
| TypeScript, batches | 12,494 | 36 | 13,293 | 34 |

- **Python was the worst gap.** It now uses `http.client` in place of httpx, and has no dependency. A call still costs twenty times a line of a batch. Threads
  could share batches as TypeScript's calls do; that was not built.
- **In TypeScript,** calls beyond the 128 connections share batches. Only first attempts do, since those have about the same time left. At most 16 batches and 2,000
  lines are out, which fits the smallest allowance. If none ends for 100 ms, those that wait go alone, so a few slow calls hold up nothing.
- **One HTTP request for each trade** costs the nodes 40 to 70 µs more than a line, and settles 75 to 85% as many. The HTTP threads take 46 µs, of which 44% is the
  operating system's read, write and wake-up. The rest is flat over hyper and axum. It was left as it is: the remedy is `/v1/batch`.
