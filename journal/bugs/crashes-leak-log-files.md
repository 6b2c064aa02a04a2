# A crash can leave a node's spare log files on its disk for good

**Open.** An independent check of the core found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/core/crashes-leak-log-files.py) is expected to fail.

A crash can leave a node's spare log files on its disk for good. After a few, the disk is full of them, and the node takes no input until someone deletes them by hand.

Under an uneven load, node 3 is killed at arbitrary moments. Its `log/` grows by up to 150 MiB at a time, while its peers' stay as they were. Neither later load nor
a clean restart frees that. The step is the engine's pool of spare files, which is 72 MiB and 36 more for each replica. Every start also reads all the dead files.
In two runs of five minutes with crashes, on disks of 700 MB with under 20 MB of other data, they took 470 to 630 MB. Kernels then said "its disks are full" for good.

Promise: D64 (all recovers by itself when faults end), D81, and "Files are 16 MiB and are recycled" (docs/internals/storage.md).
Takes: kill -9, at default settings.
Cause: when a purge frees more files than its pool takes, raft-engine keeps the oldest under their names and deletes the rest. That leaves a gap in the numbers. At a start it
skips all files before a gap, and never deletes them. `Layout::remove_unused` in crates/storage/src/log/layout.rs removes only those after the current file.
