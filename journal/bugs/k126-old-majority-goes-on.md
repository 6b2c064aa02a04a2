# A kernel goes on without confirmed batches, in silence, although the shared store and another kernel both know of them

**Open.** An independent check of the core found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/core/k126-old-majority-goes-on.py) is expected to fail.

K126 on real processes: a kernel goes on without confirmed batches, in silence, although the shared store and another kernel both know of them.

Kernel 0's three disks come back as two old copies and an empty one. Kernel 1, on other nodes, runs throughout. Kernel 0 then says `serving`, 40 confirmed calls are gone,
and their batch numbers are used again. Worse, the stream to kernel 1 stays broken: its next messages reuse numbers, and so are taken for repeats. Those are messages of calls that were
confirmed after the loss, and no incident names them.

Promise: D82, B6 (docs/operations/recovery.md calls the loss undetectable). Takes: most of one kernel's disks put back from a backup.
Cause: `of_all` in crates/node/src/rejoin/verdict.rs hears only the members. `Streams::admit` in crates/node/src/replica/streams.rs sees an ack beyond what was sent, and only drops it.
