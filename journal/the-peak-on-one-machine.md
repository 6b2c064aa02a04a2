# The peak on one machine

**Problem.** `peak-long --seconds 300` on 32 cores had a p99 of 32 s, and gave up 638,291 requests. The target is 25 ms in every second.

## It was a lack of CPU, and no collapse

28 cores at 214 µs settle 131,000 of the 135,000 trades that come each second. The rest are refused, and the client tries those for 30 s. Once they are over one in a hundred, the p99 is that timeout.

We looked for a cost that grows, at the same load for each core: 16 kernels, 500,000 contracts and 37,500 requests a second on eight cores, for 100 s. Only the archives' did, from nothing to 14 to 27 µs a settlement within 20 s, and then no further.
So a run of 8 or 12 s ends before most checkpoints, and flatters by 25 µs. The kernels stayed at 70 to 79 µs while keys went to disk. The index replays nothing, and stayed at 5.

| µs a settlement in `222e0743`, medians of three runs on 32 quiet cores | Kernels | Archives | Node | HTTP | Index | Log | Peers | All |
|---|---|---|---|---|---|---|---|---|
| The peak, 35 s | 129 | 31 | 18 | 7.5 | 7 | 4 | 3.5 | 201 |
| `saturate-wide`, 8 s | 114 | 6 | 15 | 7 | 6 | 3 | 3 | 155 |
| 100,000 requests a second on 500,000 contracts, 10 s | 154 | 2 | 42 | 16 | 6 | 9 | 8.5 | 238 |

**Roofline.** The kernels' runs take 114 µs at best there, and not the 87 of three runs alone. So even with nothing else, 90 µs is out of reach, and 140 leaves 26 for all that now takes 72.

## The state root

That machine's archives took 31 µs, and ours 20. BLAKE3 makes its long output 16 blocks at a time with AVX-512, and otherwise one at a time. [That was suspected before](cold-state.md).

| Stretching a record to 2 KiB and adding it, on a core with AVX-512 | ns |
|---|---|
| BLAKE3 | 490 to 530 |
| The same, asked for one block at a time | 2,700 |
| ChaCha8 | 1,000 |
| ring's AES-256-GCM | 810 |
| **AES-256 in counter mode** | 730, of which 310 hash the record |

A settlement stretches about 7.5 records on three replicas. Short records are now hashed in one piece. A processor with no AES instructions will be much slower than before; none was measured.

## Other changes

| Change | By itself |
|---|---|
| History is packed at zstd's level 2, not 3 | 0.095 s against 0.179 for a real segment, and 2.1% larger. Level 1 was 7% larger, and five settings of the fast strategy by hand were no better |
| A stream gets a round's replies at once, and counts them at once | Not measured apart. With the next, the HTTP threads cost the same on 32 cores, and 31 to 36 µs against 34 to 40 on the rig |
| The generator's bursts are 500 µs apart, not 150 | With the last: 12.4 µs a request at the peak against 13.3, and 14.7 against 16.9 at 100,000. The target of 7 is missed |

## Result

`950a574c`, which also has other work, against `222e0743`: quick builds, in three alternating runs on 32 cores. The host took time from all runs, most from the first pair, and more from the earlier build's. Every answer was right.

| `peak-long --seconds 55`, unless said | Before | After |
|---|---|---|
| The archives' µs a settlement | 36, 33, 35 | 21, 20, 19 |
| All µs | 216, 200, 206 | 203, 194, 198 |
| p99 in ms | 29,600, 1,430, 11,700 | 4,550, 183, 193 |
| Given up | 84,820, 0, 0 | None |
| `saturate-wide --seconds 8`, thousands a second | 126, 148, 166 | 143, 173, 184 |

Only the first row is beyond doubt: the earlier build had saturated at 167 to 178 before. **The targets of 25 ms and 140 µs are missed,** and five minutes were not run. The kernels' runs alone take 131 to 141 µs, so the next step is there.
With `--node-threads 2 --run-threads 10`, the node's threads took about 1.5 µs less. The defaults stayed.

## What lost

`ca3ad7ea` gave followers on standby threads of their own, so that their long runs stood in nobody's way, and had the node's, the log's and the sockets' threads ask Linux for short slices, so as to take a core at once.
With it, and the three changes just above, saturation was 161, 161 and 165 thousand a second against 173, 167 and 178. The p99 at 100,000 was 39 to 44 ms against 35 to 43. The kernels took 7% longer, presumably because more threads took turns at the same caches.

| Not built | Why |
|---|---|
| A longer beat under load | Batches three times as large made the kernels only 9% cheaper, and a full machine already gets them |
| A spare follower that does not run its batches | It would save over a quarter. But it could not vote for seconds after another replica died |
| Keeping a kernel on one thread | [Dealing kernels out](threads-and-wake-ups.md) gained nothing before |

## Wrong guesses

- That something grew with time, or fed itself.
- That the tail came from the order in which threads get a core. It comes from having too few.
