# The server's threads

## The problem

A settlement crosses between threads several times on each of its durable hops, and on a small machine a wake-up costs
as much as a delivery. The shell around the node should add as few as it can, and its cost for each request should fall
as load rises.

All figures here come from a 32-core machine that other work kept at a load average of 45 to 80. They are CPU times for
that reason; waits measured then say nothing.

## What was built

One thread owns the node. Each round takes all the mail that has come, polls once, and hands out the effects, so batching
needs no timer: at 1,000 requests a second a node made under 3 writes a sync in the quietest run, and 7 to 10 when it was
starved of CPU. The same thread writes to peers' sockets itself ([peer-connections.md](peer-connections.md)).
`/v1/batch` sends up to 512 lines as one piece of mail.

One node, one replica, 8 kernels, 1,000,000 lines on one stream from `curl`, one run each:

| | Lines a second | Sockets, JSON and answers | The node's thread | Kernels |
|---|---|---|---|---|
| Opening contracts, each with a key (0.1% got 429) | 151,000 | 2.1 us | 3.9 us | 10.2 us |
| Reading them | 276,000 | 1.1 us | 2.2 us | 4.3 us |

So the door is not the limit. The node's one thread would be, at about 250,000 such calls a second, and sooner with
replication and streams. That is the place to split (by kernel, into several nodes' worth of threads) if it comes to it.

## Options

- **The node as a Tokio task, or behind a mutex that whoever has an event takes.** It would save the hop from socket to
  node. But a round would then hold up the reading of sockets, and handling each event as it comes loses the batching.
  Reasoned about, not built.
- **Rayon or crossbeam for the runs.** Both spin before they sleep. Reasoned about; the pool is a mutex and a condition
  variable instead.
- **Wake the thread that slept last**, for its warm caches, instead of the one that slept longest. Built, and it made no
  difference: at 1,000 requests a second over 16 kernels, the run threads used 3.08, 3.16 and 3.91 s against 2.84, 3.09
  and 4.35 s in alternating runs, and memory was the same. The simpler pool stayed. A quiet machine might tell them apart.
- **A bounded channel for the mail.** Its bound counts letters, and a letter may be a heartbeat or a module; and one bound
  for all would let clients block the log's news. Peers and clients each have an allowance of bytes instead.

## The allocator

mimalloc asks for transparent huge pages by default. The first profile showed the node's thread spending over 40% of its time
in the system, zeroing them. Two alternating runs each, at 3,000 requests a second over 16 kernels:

| | Peak memory of a node | System time of the run threads |
|---|---|---|
| Huge pages | 603 and 609 MB | 1.30 and 1.97 s |
| None | 319 and 312 MB | 0.71 and 0.53 s |

They are off. These runs were short and held 20,000 contracts; with millions, huge pages may win back more in TLB misses.
They did, and were [turned on later](cold-state.md); `MIMALLOC_ALLOW_THP=0` turns them off. The system's allocator was not measured.

## Panics

Any panic aborts the process. The first version set that up before reading the log, which would have turned damage that
storage catches, and repairs from peers, into a node that can never start. It is set up just after.

## Free ports

`crank dev --port 0` first took any ports that it could bind. In a run of 27 tests side by side, two clusters picked the same ones
before either's nodes had started; the port of a killed node was open to the same theft for much longer. Each cluster now holds one
extra port, for as long as it runs, that stands for a block of 200. That leaves room for 100 such clusters at once.
