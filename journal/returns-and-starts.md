# Returns and starts in a large cluster

## The problem

On 320 machines of two cores at the peak, a third of the nodes died almost unnoticed, and their return cost seven seconds of 1.4 to 5 s. After a power cut the rate was whole only 28 s after the start,
and in a second run [the seeds never came up](bugs/seed-never-starts-beside-a-large-cluster.md). The least that either can cost is a checkpoint's load and the log's replay, which take a second or two.

The logs showed that a returning node read its disk in under a second, and then spent 0.6 to 0.9 of a core on handshakes for five more. Meanwhile dozens of nodes reported it silent, so it was carrying their streams.
After the power cut, the control kernel's nodes had up to 23,000 packets a second.

## Where the time went

The first row is from a profile. The others are from reading, and their counts are arithmetic for 320 nodes.

| Cause | Now |
|---|---|
| **Every handshake used P-384,** for both certificates and the key exchange. Those are the libraries' defaults, while the code's comment said P-256 and the manual X25519. It was 62% of a restart's CPU | P-256 and X25519. A server that has P-384 prefers it in any order, so a node no longer offers it. An authority that exists keeps its key |
| Each round of questions to witnesses opened 13 connections, eight of them to the same nodes for everybody. Rounds ran back to back while they failed | A connection is kept, even one that came too late, and askers share an answer (`witness_line.rs`) |
| Every node read the control kernel before it took a token, and so searched for its leader: 6,400 packets a second at each replica | The replicas read it for those who ask them as witnesses |
| Every replica asked all 320 nodes [how far its kernel had got](asking-the-cluster.md), and each of those decoded its whole log five times a second | It asks its own squad, and one relay in each other: 40 nodes. A log is read once |
| Each of 32 clients asked a random node for routes up to seven times a second, and that node dialled every node that was missing | A client keeps to three nodes. A second relay asks the missing ones |
| A node that had no list of apps asked all 64 kernels within 300 ms, and so dialled all their replicas | A cold node asks its own and two more |
| A client sent a leaderless kernel's requests to any of 320 nodes, which all searched for it. With all links down, each attempt scanned them all | It stays with the replicas. If all were just lost, an attempt fails at once |
| Every node dialled a missing peer once a second, so one that returned was called by all at once | Once in a round of 25 s, each at its own moment |
| A follower became a carrier as soon as it spoke, and a new leader took an unmeasured follower for the quickest. A preferred leader got its lead back after 1.6 s | Only once it keeps up and has dialled its peers |
| A node that starts asked 40 random peers whether its cluster still runs | Eight, in a large cluster |

A majority that woke from a pause also took 0.86 s to elect. It had kept its leader's late entries and dropped its late resignation, so it waited for that leader once more. Now it keeps both.

## Does a node need a connection to every other?

| Option | |
|---|---|
| Dial on demand | A new leader and its carriers would open 63 connections each while clients wait, and on these machines a first packet can be seconds late. Not built |
| Only to leaders and their carriers | Any replica becomes either, without warning. Not built |
| A limit on handshakes under way | One late first packet would hold a place for seconds. Not built |
| **To all, but slowly, and no work until then** | Chosen. An idle connection costs a ping in eleven seconds |

## Measured

**One machine,** `bench/crowd.py --secure --nodes 160 --kernels 32 --restart 160 --rate 3000`. It was busy with other work, so a node had about a tenth of a core. These are single runs, and the middle rows differ by less than the noise.

| Build | Forms in | After the start: first settlements |
|---|---|---|
| `1b38cdb1` | 28 s | None in 30 s, when the run was ended |
| All of the above but the curves and the list of apps | 10 s | 13 s |
| With P-256 certificates, and still the P-384 exchange | 7 s | 11 s |
| All | 12 s | 3 s. Leaders came after 2 s, and the whole rate after 7 |

**Eighty machines** of two cores had the questions that one cannot answer: what a return and a power cut cost where packets take a node's own cores, and whether [moving the lead](slow-leaders.md#does-moving-the-lead-help) helps.
They ran 16 kernels of five at a quarter of the peak, with 500,000 contracts for the power cut and the build of the third row. These are single runs. **The earlier figures are from 320 machines,** where a node has four times the peers, so they are no measure of the gain.

| | Before, on 320 | Now, on 80 |
|---|---|---|
| A third is killed: worst second's p99 | 355 and 457 ms | 68 ms |
| They return after 5 s | 4,200 and 5,100 ms, and requests given up | 69 ms, and none |
| A power cut: the whole rate after the start | 28 s | 3 s. Nodes served after 1.3 to 1.8 s, and all kernels had leaders after 2.4 |
| The slowest relay beside a flood | 12.5 s | 330 ms, of 120 |

## The relay of 12.5 s

It was probably no relay's fault. Its 620 calls, at about 170 ms each, began some 15 s before that load ended. The next load's power cut came 37 s after that end, so they cannot have finished before it. And leaders were back about 12.5 s after the cut.
That is inferred from the two loads' times. The relay's own record was not kept.

## Wrong guesses

- That a handshake costs a millisecond, so that the returning nodes' 9 ms for each had to be the gossip about incarnations. The profile showed one function of the cryptography, and no gossip at all.
- That putting X25519 first would choose it. The test of that failed, after the run on 80 machines had been built.

## What stands in the way

- After a power cut, nearly all pairs still meet within five seconds: 160 nodes made 28,000 connections. By reading, a new leader asks all replicas of every kernel that has not answered within 25 ms, and after 200 ms has its followers ask them too.
- A node that is still down costs each kernel that restarts whole three seconds.
- A demotion and a promotion each take a checkpoint. So about a fifth of the returning nodes found the log cut, and fetched one.
- Nothing limits how fast a leader sends a follower what it has missed, apart from 16 MiB in flight. Five seconds of the peak are under 4 MB, and no harm showed.
