# Running a batch after its commit, or while it is being saved

## The problem

The gate needs two things from a majority: that a batch is saved, and the hash of what it did. Done one after the other they are
two round trips, with the sync and the run in series between them, at every one of a settlement's five hops. In the first version a
relay through 12 kernels took 1.2 ms a hop on loopback.

## The two designs

Both are in `dcaea26`, behind `--run-ahead`. `f6c7900` removed the first.

- **After the commit.** The leader announces the commit, everyone runs the batch, and followers report its hash.
- **While it is being saved.** A replica runs an entry as soon as it has it. The hash goes back with the acknowledgement, and nobody
  needs to hear of the commit until something else is sent.

Three alternating runs each, 12 cores of an AMD EPYC, three nodes, 12 kernels. The first column is `first-version`; the second also has
shards, of which there is one at 12 cores.

| Median | After the commit | While being saved |
|---|---|---|
| One client, p50 | 5.66 ms | 4.29 ms |
| Relay through 12 kernels, p50 | 26.8 ms | 18.2 ms |
| The same, forwarded | 14.6 ms | 10.4 ms |
| Half load, uniform, p50 / p99 | 30.2 / 266 ms | 23.8 / 127 ms |
| Saturation, uniform | 21,785 a second | 22,593: the ranges overlap |

## What it costs: taking a batch back

A new leader may replace an entry that was run. The obvious answer is an undo log for every batch, paid for always. There is none:
the replica drops its kernel, loads its last checkpoint and runs the log again, which takes seconds.

That is affordable because nobody waits for it. A leader is elected by a majority whose logs are not ahead of its own. As a rule they
have nothing to take back, and they are all that the gate needs. It is the deposed leader that reloads. The exception is a voter whose
log ends in an older term's leftovers; a replica runs ahead only of a log that ends in the current term, so it takes two failed
leaders in a row. The undo log was not built.

A hash of an uncommitted batch needs care, since two replicas may differ only because they hold different entries. A follower speaks
only of batches that it knows to be in the log of the leader that it speaks to, and nobody halts over a batch that is not committed.

## A gain that came with it

A linearizable read used to need its own round of heartbeats. But a batch that is cut after the read arrived proves the same thing when
it passes the gate, so under load reads ride on the next batch and cost no message at all.
