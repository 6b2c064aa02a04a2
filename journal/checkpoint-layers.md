# Checkpoints: layers of small pieces, written only once agreed

## The problem

A checkpoint comes every few seconds and must cost what changed. It must also be sent to a replica that is behind while the donor
goes on, and be mended when one block rots. At the target load most of the state is idempotency keys, each written once and removed
15 minutes later.

## When to write

The first interface had `Seal` write the checkpoint and its history, and `Keep` bless them. Then the disk holds segments with roots
that no majority agreed on, and every load must tell them from the rest and delete them. If the manifest is the damaged file, there
is no telling, and a wrong guess deletes real history. It also stops a replica with a full disk from voting on a root.

Now `Seal` only computes, and all is written at `Keep`. Nothing in the history is ever deleted. The price is memory for checkpoints
that wait. The first bound on that was in bytes alone, and the simulator showed a loop: a replica gave up before any vote could come
back, loaded, sealed the same checkpoints and gave up again. Eight may now wait whatever their size.

## The shape

These were reasoned about and not built:

- **The whole state each time.** In the run below, about 17 MiB for each checkpoint instead of 0.4.
- **An embedded LSM store.** Its files depend on timing, so replicas cannot mend each other's, and it cannot run in the simulator.
- **One file for each layer.** A merge holds a whole layer in memory or needs streaming writes, and a transfer needs its own
  record of how far it got.
- **Never merge, and drop a layer when all its keys have expired.** Ideal for keys, but one contract in a layer pins it, and storage
  would have to know what records mean. Layers apart for short-lived sections are the obvious next step.

With pieces of 2 MiB named by hash, resuming a transfer needs no code: what is on disk is what need not be fetched. The merge rule
looks only at uncompressed sizes, so replicas cut the same pieces, and any peer can supply or mend one.

## Numbers

`cargo bench -p crank-storage`: one kernel, 31,250 contracts, 720,000 settlements in an hour of batch time, 900 checkpoints. Sizes are
exact. Times are from one run on a badly overloaded machine.

| | |
|---|---|
| New layers | 143 B a settlement |
| With merging | 472 B a settlement, so each byte is written 3.3 times |
| History | 27 B a settlement, from 86 B of log. One kernel, so no stream messages: a real cluster's is larger |
| The last checkpoint | 46 MiB of records, 17 MiB on disk in 40 pieces; loads in 0.6 s |
| `Seal` | p50 11 ms |
| `Keep` | p50 6 ms; slowest 0.9 s |

Merges run inside `Keep`, so the archive answers nothing else meanwhile. The crank loop does not wait for it, unless several
checkpoints back up. At ten times this state a full merge should be done a piece at a time between other orders.
[Slow seconds](slow-seconds.md) tells how merges were later spread over time, and how keys were kept out of them.

## What went wrong

- A rebuilt replica asked for the first segment that it lacked, and if no peer had that, it did not know where the next began, so it
  fetched no more. A denial now says where the peer's history goes on.
- A transfer resumes by the piece, and a module is one record, so one piece. A test that restarted the receiver every 150 KiB never
  got past it. That limit stands: a replica must stay up for as long as its largest piece takes.
