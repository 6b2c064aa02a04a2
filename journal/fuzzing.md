# Fuzzing what is behind a checksum

Every frame, file and message is checksummed, so bytes from a fuzzer would test the checksums and nothing else. Each target
therefore builds something real, bends it, and mends the checksum. Messages are bent through their `serde` form, one field at a
time, which needs no `Arbitrary` on any production type and follows them as they change. Deriving it was not tried: a message
made from nothing would not show the right pass, and so would never reach Raft.

The targets are in a workspace crate and `fuzz/` is a dozen lines. CI then compiles and runs them with everything else, with no
second build of wasmtime.

**A fuzzer that finds nothing may be testing nothing.** `peers` first ran 13,000 inputs clean, with coverage that looked healthy.
An assertion that its cluster had committed something before the bending began then failed at once: time moved a whole heartbeat
at a step, so all three replicas stood for election together, every time. That assertion stays, and a test checks that most
generated modules are run rather than refused.

The first runs were short, on a busy machine, one core each:

| Target | Seconds | Inputs | Found |
|---|---|---|---|
| `frames` | 280 | 2,789,672 | nothing |
| `peers` | 330 | 21,986 | nothing |
| `log` | 360 | 51,900 | an allocation of any size, from a damaged header ([bugs.md](bugs.md)) |
| `archive` | 230 | 83,917 | nothing |
| `export` | 230 | 53,945 | nothing |
| `batches` | 580 | 20,654 | nothing |
| `records` | 230 | 360,535 | nothing |
| `modules` | 280 | 6,128 | nothing |
| `module-bytes` | 280 | 26,022 | nothing |

So this shows that the shallow bugs are gone, and no more. `peers`, `batches` and `modules` were still finding new paths when they stopped.

## After the formats changed

`archive`, `export`, `batches` and `records` would pass just as well if a new format had made everything be refused. So what they bend is now first
tried unbent: the archive must load, the export must replay after the forger has rewritten its index, and Tidewater must answer more calls than those
that open its actors. All did. `peers` now also flips bits in a replica's memory of its log, and vouches from a list.

On a9dcc614, each target ran for 300 s from an empty corpus, on about half a core. `peers`, `batches` and `log` then went on from their corpora, with
the changes above. None found anything.

| Target | Seconds | Inputs |
|---|---|---|
| `frames` | 300 | 1,935,809 |
| `peers` | 900 | 8,384 |
| `log` | 600 | 24,328 |
| `archive` | 300 | 6,962 |
| `export` | 300 | 5,284 |
| `batches` | 600 | 2,681 |
| `records` | 300 | 14,372 |
| `modules` | 300 | 6,665 |
| `module-bytes` | 300 | 11,916 |

The machine was very busy, so most targets tried far fewer inputs than in the first runs. `batches` sends no directives and no answers to outbound calls.

## With transfers and the third rules

`transfers` bends nothing but amounts, so it can check the books. Its first failure was its own mistake: it took a request for saved in the batch that brought it, and a batch with little fuel admits it later.
It passes over the books of an input in which a request stalls.

On b45ee988, each target ran from an empty corpus, on a very busy machine. None found anything. `batches` and `modules` tried too few inputs for that to mean much.

| Target | Seconds | Inputs |
|---|---|---|
| `frames` | 300 | 788,402 |
| `peers` | 300 | 2,061 |
| `log` | 300 | 2,668 |
| `archive` | 300 | 23,975 |
| `export` | 300 | 9,033 |
| `batches` | 300 | 984 |
| `transfers` | 1,200 | 23,918 |
| `records` | 300 | 157,338 |
| `modules` | 300 | 1,006 |
| `module-bytes` | 300 | 9,810 |
