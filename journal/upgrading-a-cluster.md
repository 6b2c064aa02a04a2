# Upgrading a cluster

## The problem

Format 6 refused all that `c45a34cd` had stored. A pure function now converts one kernel's state. This entry is about all that surrounds it: how to get that state out of a cluster
that was killed, with logs of unequal length and no checkpoint at their end; and how years of history stay auditable with no old kernel in the source.
[The manual](../docs/operations/upgrading-crank.md) says what was built.

## Options

Only the last of each table was built, so these are arguments and not measurements.

**Where the old cluster stops.**

| Option | Verdict |
|---|---|
| Export, and restore with the old program | It revokes every token, expires cursors and makes another cluster. It is used only for an export, where that is right |
| Wait until every kernel is silent, and convert its last batch | Timers and the ageing of keys never let 64 kernels fall silent together |
| **Isolate the copies, and take any consistent cut of checkpoints that has every confirmed answer** | What follows the cut has been seen by nobody, and the new cluster does it again |

With `--checkpoint-bytes 1`, the old program takes a checkpoint at every *other* batch, and not at each. So the upgrade logs two commands that change nothing. They show in the logbook as `crank upgrade`.

**Calls to the outside.**

| Option | Verdict |
|---|---|
| Let the copies make them | Then the copies hold the only record of a payment. No attempt could be thrown away, and the old folders would be no way back |
| Let the calls hang, so that the new cluster makes them | The old program cannot do that: a call that is not allowed fails at once |
| **Allow none, and refuse a cut in which one has failed for that reason** | An upgrade has no effects, so crash safety is "begin again". The price is an obstacle for an app that calls out all the time |

Such a failure is found by the old program's own words in the batches since the copies started. Those words are frozen, and a test has the real program say them.

**Where the old history lives.**

| Option | Verdict |
|---|---|
| It stays in the old folders | Replacing disks would lose it, and no export would have it |
| A folder of old files beside the new history | Fetching, scrubbing, uploading, pruning, export and restore would each need a second path. They also all assume that a history begins at batch 1 |
| **Wrap each old segment in a new one of the same name** | None of those changed. The old digest chain runs into the new one, so new signatures cover the old batches, and no old signature need be checked |

The price is that an upgrade copies the history, and that an audit unpacks it to a temporary folder for the old program.

**Who converts.** The sketch had every node convert its own replicas. One process converts each kernel once, and nodes load the result and check its root, as in a restore.
That is a third or a fifth of the work, and a halted replica needs no special case.

**How the machines meet.** The copies keep their addresses and reach each other through `--via`. So the map never changes, and a copy cannot dial a real node, which at `c45a34cd` would have stopped it.
No copy starts until every node in the map holds the lock on its old folder.

**The key window.** At first a cluster kept its 15 minutes, though the default had become a day. The conversion now replaces the old default. Format 5 did not record whether 900000 was chosen, so that is replaced too.
A longer window alone would let a forgotten UUIDv7 pass for new, and revive an expired key that was still in its page. So the keys have a floor, where the old window began at the seam.
The seam records the old window, which the old program needs for an audit. The floor is in the converted root, so the seam's hash covers that window.

**A shallow clone.** It used to leave the tests of the upgrade out, with a warning. It is now deepened from its own remote, and the run fails if that cannot be done: a green run must mean that old data opens.

## Times

Tidewater's full population (2,000,000 contracts and 30,000 firms, with their keys, and 180,000 trades) on 3 nodes and 8 kernels was killed, and then upgraded.
That took 20 s in a debug build, on 32 cores with a load average of 28: 9 s for the old cluster to recover, 5 s to convert, and 6 s to write the folders.
A second run, at a load average of 55 and a low priority, took 32 s. The new cluster served 3 s after its start. Its export of 372 MB replayed across the seam in 15 s on 8 threads, and a trace
from before the seam took 4 s. No release build and no separate machines were timed.

Building the old program and two of its apps takes 34 core-minutes, once for each machine.

## What went wrong

- **The old nodes of an upgrade that was killed take seconds to stop.** The next run tried to delete their copies while they still wrote there, and failed. It now waits for their locks.
- **An old folder was known by its node's last start.** A snapshot of a running node has the same, so a conversion of snapshots would have passed for one of the real folders. The fingerprint now covers the log.

## Still open

- What lies before a gap in a history is not carried over.
- Downtime grows with the history. Old segments could be copied while the old cluster still serves.
- A trace from before the seam unpacks the whole old history, though it needs a few segments.
- A kernel whose old checkpoint is over 1 GiB, compressed, is refused.
