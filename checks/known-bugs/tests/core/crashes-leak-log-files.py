"""A crash can leave a node's spare log files on its disk for good. After a few, the disk is full of them, and the node takes no input until someone deletes them by hand.

Under an uneven load, node 3 is killed at arbitrary moments. Its `log/` grows by up to 150 MiB at a time, while its peers' stay as they were. Neither later load nor
a clean restart frees that. The step is the engine's pool of spare files, which is 72 MiB and 36 more for each replica. Every start also reads all the dead files.
In two runs of five minutes with crashes, on disks of 700 MB with under 20 MB of other data, they took 470 to 630 MB. Kernels then said "its disks are full" for good.

Promise: D64 (all recovers by itself when faults end), D81, and "Files are 16 MiB and are recycled" (docs/internals/storage.md).
Takes: kill -9, at default settings.
Cause: when a purge frees more files than its pool takes, raft-engine keeps the oldest under their names and deletes the rest. That leaves a gap in the numbers. At a start it
skips all files before a gap, and never deletes them. `Layout::remove_unused` in crates/storage/src/log/layout.rs removes only those after the current file."""

from kit import *
from _app import RUST
import glob, random

c = Live("log-leak", built("corereg", RUST), nodes=3, kernels=2)
busy, quiet = c.on("reg", 0, "a"), c.on("reg", 1, "b")
files = lambda n: glob.glob(f"{c.dir}/n{n}/log/*.raftlog*")
size = lambda n: sum(os.path.getsize(f) for f in files(n) if os.path.exists(f)) >> 20


def write(mib):
    def load():
        for i in range(mib):
            c.call(f"reg/{quiet if i % 16 == 0 else busy}/put", {"id": "x", "pad": "z" * (1 << 18)})

    ts = [threading.Thread(target=load) for _ in range(4)]
    [t.start() for t in ts]
    [t.join() for t in ts]


began, chance, kills = time.time(), random.Random(1), 0
write(200)
while time.time() - began < 110 and size(3) < 600:
    write(chance.randrange(20, 80))
    c.stop(3)
    c.start(3)
    assert c.ready()
    kills += 1
c.stop(3, sig=signal.SIGTERM)
c.start(3)
assert c.ready()
before = {n: set(files(n)) for n in (1, 2, 3)}
write(600)
time.sleep(6)
stale = {n: len(before[n] & set(files(n))) for n in before}
print(
    f"after {kills} kills of node 3, a clean restart and 600 MiB more:",
    {n: f"{size(n)} MiB, {stale[n]} files unused since" for n in before},
)
if stale[1] or stale[2]:
    end(2, "the nodes that never crashed have not reused their files either")
if stale[3]:
    end(
        1, f"{stale[3]} dead log files stay for good: {size(3)} MiB, where its peers have {size(2)}"
    )
assert kills >= 15, "too few kills to tell"
end(0, "all old files were reused or deleted")
