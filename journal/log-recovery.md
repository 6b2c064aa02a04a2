# Telling a torn tail from a damaged log

## The problem

After a crash the last write may be half there, and must be dropped. After a flipped bit a *synced* write is unreadable, and
dropping it breaks the first promise. raft-engine treats both alike: in an early experiment, one flipped bit made it drop 500
synced entries without an error. Reading its recovery turned up more:

- It truncates as it goes, so by the time that we could judge, the evidence is gone.
- If the last batch of *any* file has a bad entries block, it truncates that too, in the default mode.
- If a file is missing, it ignores all files before the hole.
- With recycled files, the end of the last file is always garbage, so its strict mode refuses every log after a crash.

## Options

Only the last was built. The others were reasoned about.

- **The strict mode, without recycling.** It still refuses every torn tail, and gives up the faster sync (below).
- **A side file with the last synced position.** A second sync for each write, or it lags and leaves a window.
- **Parse the engine's batches beyond the damage.** Needs its private format, and a flipped length hides where the next begins.
- **A log format of our own.** We read the log once and keep it in memory, so we use little of the engine. This looks better
  after the bugs below than it did before them, and is the first thing to try if more turn up.
- **A stamp in every write**: 40 bytes with a serial number and a digest of all live entries and labels.

A stamp two writes past the last readable one proves that the write between was synced. Stamps are found by searching raw bytes,
so broken framing does not hide them, and old ones in recycled files have lower numbers. They begin with a random salt. With a
fixed marker, a client could put a forged stamp in a request and have every replica condemn its log at the next start.

The first design checked only that entries were contiguous. That misses a lost write which *replaced* entries: the old leader's
are still there, at the right indexes. Hence the digest. With it the engine can run in its most tolerant mode, over a file system
that only pretends to write, and damage inside dead entries costs no rebuild (damage to the framing of an older file does). Of 445 flips, cuts and deletions over the files of one
small log, 351 changed nothing that was live and 94 were refused. None gave a wrong log.

## Numbers

`cargo bench -p crank-storage`, one run, on a machine with five times more runnable threads than cores. Trust only the ratios.

| One write and sync, p50 | New files | Recycled files | Opening |
|---|---|---|---|
| 1 replica, 4 KiB | 574 us | 174 us | 67 ms for 60 MiB |
| 64 replicas, 1 KiB each | 370 us | 288 us | 1 s for 816 MiB |

So a node is slower on its first lap of the files. Filling them in advance would cure that, and cost every test and demo up to
816 MiB of writes a node. It is not done. Opening runs the engine's recovery twice.

## What went wrong

Four bugs came from trusting the engine further than it deserves, and one from misreading its errors.

1. **It asserts if entries are replaced while its purge moves them.** The random-writes test failed once, under load. The first
   guess was that only clearing a log did it; with that fixed, 6 runs in 200 still failed. Any overwrite does it, as after a change
   of leader. Such writes now wait for the purge. None of 500 runs (4,000 seeds) has failed since.
2. **A cut is forgotten with its file**, and entries that were moved earlier come back at the next start. We expected that, and
   store our own range. We did not expect the next append to panic with "memtable has a hole". Found by reading, while on the first
   bug, and then reproduced; the random test had not hit it. A log that is found empty is now cleared before it is appended to.
3. **It would not open on a disk with no free block**, because a failed rotation leaves an empty file and it insists on a header.
   Found on a real 32 MiB tmpfs. The empty file is removed first.
4. **Its read cache is per thread and outlives the engine**, keyed by file number and offset, so a second log could be read through
   the first one's cache. Avoided rather than seen: recovery runs on a new thread.
5. **One flipped header bit says "compressed"**, and that error is of the same kind as "cannot lock". We took the kind for a fault
   of the machine, so the node would have failed to start instead of being rebuilt. Found by flipping bits.

## On real processes

Tried once by hand, on three nodes with four kernels under 2,000 requests a second. A node was killed, and a bit flipped in its log, in a
piece, in a segment and in a manifest. It set the log aside, fetched two checkpoints in 0.6 s, mended the segment and served again. With
`strace` failing its `fdatasync`, it stopped at once; the engine panics there, so the last words are the engine's and not ours. No test
in the repository makes a real sync fail yet.
