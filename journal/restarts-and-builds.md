# Restarts and builds

## The problem

All nodes were stopped on `d9ef3470` and started on `c45a34cd`, both of format 5. They ran the batches since their last checkpoint again, under other rules for undos.
A confirmed charge became `failed`, a balance went from 70 to 40, and every replica served, since all agreed with each other. The format's number should have been raised, and was not.

## Options

None but the last was built, so these are arguments and not measurements.

| Option | Verdict |
|---|---|
| Sync each batch's hash before it is released | Exact and simple, but a second sync stands before every answer |
| Put each hash in the next batch | Free, but the last batches have no next one, and those are the ones in question after a crash |
| Mark each batch with its leader's build, whose result is then the true one | It survives lost disks. But if the first upgraded node leads and dies, the others can never confirm its last batch |
| Refuse to start on another build after a crash | A node that is killed during a rolling upgrade would need an operator, though its peers can confirm everything |
| **Each replica never contradicts its own votes** | Majorities overlap, so this is enough. The hash rides on writes that are made anyway. [node.md](../docs/internals/node.md#restarts) has the rules |

A build is the XXH3 of the program's file. A commit misses edits that are not committed, and a hash of the source misses the compiler and its flags. The file's hash also makes a cheap test of two
real builds: it copies `crank`, and edits one of the kernel's answers in the copy. The price is that a rebuild of the same commit may be another build, so operators must keep the old file.

## What was not obvious

- **Halting on a wrong hash comes too late.** Replicas that run the log again would agree on batch 5, and release it, before they reach the saved hash of batch 10. So they cast no vote until they have passed it.
- **A replica with nothing on its disk has no doubts.** A wiped one and one that had missed the batch could outvote the only one that knew the result. A wiped replica now takes its peers' word for the build that it ran.
- **The last vote must not halt anyone.** It may be the hash of a replica that had diverged, and no repair could then compute it again. Only a released hash halts.
- **Votes that do not count must not overrule a leader either.** Otherwise two replicas of the new build halt the one that was started on the old build to confirm them.
- **A checkpoint at each stop is not enough under load,** because the group goes on. The leader makes it the last batch once no majority will be left. At first a leader that had just taken over still counted
  on a node that had stopped earlier, and in five kernels of eight about 130 batches followed the checkpoint.

## Costs

Three nodes with eight kernels, in a debug build on a very busy machine, were offered 1,500 requests a second. All three stopped together in 3.1 s, and every replica's log ended at its checkpoint.
One at a time they took 0.7 to 2.1 s each. The first to stop then has a few hundred batches to run again, and needs `crank repair` if the new build differs on those.

## Limits

- An old copy of a disk knows only what it knew then, and [the build and the released hash that its peers name now](bugs/old-disks-outvote-a-release.md).
- A history that two builds with different results have written replays in full on neither.
- A lone replica that has released a result which it cannot compute again, as after a flipped bit, halts after a crash. `--give-up-results-of` lets it go on.

## Why a restart takes seconds of CPU

With Tidewater deployed and no actors, one node of `c45a34cd` used 5.4 s of CPU until it was ready, on a very busy machine. `perf` found 97% of it on the four compiler threads: Cranelift compiles the 1.6 MB module again at every start, once for each node.
Register allocation alone is 29%. Keeping the machine code on disk, under the hashes of the module and the build, would remove nearly all of it. In the data folder that would let whoever can write to it, or to its backup, run native code. So [the cache](code-cache.md) lies elsewhere.
