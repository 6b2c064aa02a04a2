# The tail in the shared store grows by parts

**The problem.** Every five seconds a leader compressed and wrote all batches since its last checkpoint, after reading and decoding the store's copy. Each follower did so
every fifteen. The cost grew with the square of the time between checkpoints, and a versioned bucket kept every copy (`versioned-bucket-keeps-every-tail`).

Only the last option was built. The figures for the others are calculated.

| Option | Verdict |
|---|---|
| One new file for each turn | Each batch is written once. But nodes never delete, so a kernel leaves 17,000 files a day, and an export of a quiet kernel must read them all |
| Write the newest part again until it has 16 KiB | At most 512 parts, but a quiet kernel writes each batch about 80 times |
| A checkpoint by the clock | It bounds the tail, but checkpoints cost far more than tails do |
| Numbered slots that are used again, merged as in a size-tiered LSM tree | Chosen. Files and rewrites both grow with the logarithm of the tail's length |

A part is merged with all that follows it once that is three times as large, so equal turns count in base four. Base two would write each batch a third more often.

Writers need no lock. Each slot only ever moves forwards, parts may overlap, and a writer takes the layout from the store. So a follower that steps in sends only what is missing.
It now steps in only if the tail has stood still between two of its looks. If a leader cannot reach the store, the tail can therefore lag by 30 s once, where it was 15 s.

**Measured** once each, side by side on a busy machine, with development builds: three nodes, eight kernels, a folder as the store, and 2,000 requests a second for 150 s.
The uploader's threads were read from `/proc`.

| | CPU of the uploader | Share of the nodes' CPU | Written to the store |
|---|---|---|---|
| Whole tails | 55.6 s | 15.9% | 674 MB |
| By parts | 9.4 s | 2.9% | 126 MB |

The share may be higher in a release build, whose kernels are quicker. Each turn still has the replica check the checksums of its whole tail.

**Tests** are in `storage/tests/archive/tails.rs`. One has leaders and followers of different eras, and at different batches, write in a random order.
