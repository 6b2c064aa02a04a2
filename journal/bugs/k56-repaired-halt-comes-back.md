# A replica halts for a divergence that was repaired long before

**Open.** An independent check of the core found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/core/k56-repaired-halt-comes-back.py) is expected to fail.

K56 on real processes: a replica halts for a divergence that was repaired long before.

The recorded cause is wrong. The repair does delete the file `halt`, and a damaged checkpoint alone does no harm. It takes a log that has lost its end, back to between
the halt and the repair, together with a damaged manifest. A second `crank repair` does end it.

Promise: D75, D79. Takes: a repaired divergence, and later two damaged files on that one disk.
Cause: the shortened log's label has the halt again. `recall_halt` in crates/node/src/replica/upkeep.rs asks only the replica's own manifest whether it still stands,
though its history goes far beyond, and then writes `halt` anew.
