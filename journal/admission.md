# One rule of admission

**Problem.** At three times saturation, `c45a34cd` answered 15% of what it can on [the rig](rig.md). [A first version of credits](overload.md#a-surge-that-lasts) reached 21%. By then a leader
had six rules for load: two rations for each batch, an expected wait, a sample for a principal that hogs, a census of actors and methods, and a reserve with three conditions of its own.

**Roofline.** At three times saturation, two requests are refused for each that is served. On the rig a leader spends about 90 µs on serving one and 8 on refusing one, so it can keep 85% of its CPU for work.
With the old client's retries it was nine refusals for each, and 55%. Full batches win some of that back. After a stall of 4 s at half load, the work that waited takes 4 s times its share
of the load to catch up: 1.4 s if a third of all trades need the stalled kernel, and only if every kernel can then help.

## The rule

A newcomer is refused if what would be served before it takes too long to drain. [docs/internals/node.md](../docs/internals/node.md#load) says how a leader applies that, and [docs/internals/kernel.md](../docs/internals/kernel.md#backpressure) how a vat does.

## Causes, and what each change gained

Short runs on eight cores of a crowded machine: four kernels on twelve nodes of a quarter core, a surge of 8 s, clients that give up after 1 s, and checkpoints put off. Each is one or two runs, and saturation
itself drifted from 7,200 to 10,600 a second. Each row has the changes above it.

| Cause, as measured | Change | Share of saturation |
|---|---|---|
| Credits were for each batch, and smaller batches come more often | Credits are lent until their batch is released, and the queue is fair | 15 to 25% with either, with checkpoints on |
| 87,000 refusals a second, against 9,600 answers at saturation | The client throttles its retries, and checkpoints were put off in these runs | 55 to 60% |
| Batches that were released together reported the wait of the newest | The oldest counts, the target is 40 ms, and the queue holds 100 ms | 73% |
| Credits doubled whenever one of three batches was quick: 10 requests were taken in one 200 ms, and 1,600 in the next | They rise only if all three were quick, and half as steeply | 88% |
| | The same with a target of 20 ms | 78% |

Two more causes showed apart from that.

- **Streams fed their own load.** After a change of leader, a busy kernel kept reporting a gap whose messages were already queued, and got them again every 100 ms. In the simulator, its batches grew from 7 to 92 kB
  and nothing finished for 1.5 s. A leader now remembers what it has queued.
- **A cheap first step hides a costly second.** A hot contract took requests three times as fast as its firm served them, and 3,950 piled up in one lane, which no newcomer had to wait for. While work is left over, a batch now takes one
  request for each actor and few more. Together with the gentler rise, that took the others' p99 from 2,400 to 160 ms.

Doors no longer send copies on silence, calls are dropped at their deadline on the leader's steady clock, and a local client is refused before the door keeps any record. None of those was measured by itself.

## On 96 nodes

The quick build on a machine of 32 cores, before the escrow became the kernel's. Saturation was 34,037 settlements a second, the load 19,181 requests, and the usual p99 65 ms. One run each, and two of the first. No run had a wrong answer.
The earlier figures are those of [overload.md](overload.md) and [rig.md](rig.md), from another machine.

| Workload | Earlier | Now | Target |
|---|---|---|---|
| `small-overload`: share of saturation | 15%, and then 21% | 116%, 113% | 90% |
| The same: p99 of a refusal; attempts with no answer; elections | 62 ms; a sixth; 100 | 81 and 114 ms; none; none | 200 ms; none |
| The same: from 2 s after the surge | Collapsed, and then slow | The whole load is served, with a p99 of 73 to 264 ms | 130 ms: **missed** |
| `small-cold-start --seconds 12` | 8 slow seconds, 848 given up | 5, and none | 2: **missed** |
| `small-cold-stall --seconds 14` | | Slow to the end, 51,697 given up | **Missed** |
| `small-hot-contract --seconds 12` | 46% of its best rate, others at 134 times usual (two kernels) | 22%, others at 6 times | 90% and twice: **missed** |
| `small-hot-flood --seconds 14` | 89%, nobody refused (two kernels) | 85%, others at 1.5 times, nobody refused | **Missed** |

The share is over 100% because saturation is found with 128 requests in flight for each kernel, and a full queue makes larger batches.

## Why the rest was missed

- **The hot contract.** Its node was saturated: 35% of it went to the HTTP thread, which refused 6,700 requests a second, and 31% to the kernel. Fair turns then gave what was left to the neighbours first. Under a target of 20 ms, a closed loop got
  30% less, and its neighbours gained little. The cure is a refusal that costs the node nothing, such as a client that holds back calls to an actor that has just refused. The Rust client has since been taught that.
- **The flood** never reached `vat_backlog` in 11 s, and came by one lane. A vat is now also busy when it is two seconds behind. That was not measured again.
- **The cold starts** wait for the largest firm to split. On four kernels, with a stall, work was usual 4 s after it, where the roofline is 2.5. Refusing what needs a silent kernel was designed and not built: it would shorten the backlog,
  but those requests would be given up instead.
- **The slow seconds after a surge** were not profiled. The rate also sank during the surge, from 46,000 to 32,000. With checkpoints put off, the short runs were usual in the first second after it, so checkpoints are the suspect.
- **A kernel's credits know nothing of its peers.** In the simulator, after a stall, one kernel went on admitting at full speed while its peer took 350 ms for each batch of its packets. Taking credits for late acks would
  also refuse the calls that do not need that peer, so it was not built. A batch could instead name the late peers, for the kernel to refuse what needs them.
  Refusing calls after two thirds of their time was tried, and did not help. [The causes](bugs/slow-to-recover-from-a-stall.md) turned out to be others.

[rig.md](rig.md) has the figures after the changes below.

## One rule in the kernel

The kernel had three ways to say that something was full: warnings of a busy vat with two levels, reports of a jam, and a mark for a home whose changes wait. Each began and ended in its own way, in six tables and two frames.
They are now one rule over one kind of queue (`admission/backpressure.rs`), with three tables and one frame, and 138 lines fewer. No test of outages, pauses or floods changed.

Two holes closed with that. A kernel's whole run queue is now such a queue, so one that cannot keep up tells its peers. And a peer that has lost batches is told again of a busy vat.

| Not done | Why |
|---|---|
| A limit on unfinished requests, in place of trails | A chain of one-way messages has no unfinished request, and those that wait for a dead kernel would fill it |
| Telling all kernels of every full queue | Simpler, but a hot actor fills and drains several times a second, and would send to 1,023 peers each time |
| Judging a live peer by how late its acks are | That cannot tell distance from load. And a real kernel acks what it has queued, so its backlog shows in its run queue |
| Deleting `floods.rs` and `suspects.rs` | Neither refuses anything. They order and pace work that is already admitted, where admission has no say: [one message can set off twelve costly cranks](bugs/first-cranks-starve-neighbours.md), and [a flood whose target keeps pace](floods-and-neighbours.md) fills no queue |

## Beside a hot actor

A neighbour waited for the hot actor's batches at each hop, and those took the whole 40 ms. The target is now 10 ms while most of what waits is for a few actors. The Rust client also sends such an actor nine attempts for eight answers, and no longer three for two.
They were measured only together: `small-hot-contract` on 18 nodes of a crowded machine, one run each.

| | Best rate | Share of it | Others' worst p99 |
|---|---|---|---|
| Before | 5,198 | 77% | 6.2 times usual, and 3 before any checkpoint |
| After | 3,392 | 85% | 1.9 times |

So the hot actor pays: it settled 2,900 a second against 4,000, and its share rose only because its best rate fell further. Its kernel's part of the node's CPU fell by about 15%, and the rest may be the machine.

## What a refusal costs

A stream now repeats a leader's refusal for 30 ms without asking the node's thread, if that refusal held for every actor of a type (`server/src/http/full_kernels.rs`). Two kernels were offered 42,000 requests a second, about seven times
what they can do, in one run each on a crowded machine.

| | Settled a second | A leader's HTTP and node threads, for each request offered |
|---|---|---|
| Before | 4,100 | 6.5 µs |
| After | 5,000 | 5.6 µs |

At three times saturation the gain was within the noise. A refused line is still read, parsed and answered. Only a client that does not send it could save that, and it would have to be told that the refusal is for the whole kernel.

**Refusals are not what loses the target.** The CPU of each thread was read every second of `small-overload` on 18 nodes. In the surge's first five seconds the nodes settled up to 24,700 a second, against a saturation of 18,600.
Then the archives' threads took up to a quarter of all CPU, and in single seconds two thirds of one node's. The rate sank to 15,300 in step with that.

## Wrong guesses

- That the door and intake make up most of the node's thread. In one profile at saturation on three nodes, their symbols and the streams' were about an eighth, and a fifth with the copying and allocation that may be theirs. The rest is paid for each batch and packet.
  Their ordered maps became hashed ones, which was not measured by itself.
- That a swamped peer was why the simulator was slow after a stall.
- That credits may fall to one while a kernel is behind. With batches of 50 ms, that starved every neighbour.
- That the first runs showed the nodes' limit. With eight kernels on eight cores, the generator probably had too few of them.
