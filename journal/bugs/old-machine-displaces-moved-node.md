# After a node has been moved to a new machine, the folder that was left on the old one displaces it, and confirmed calls can be gone in silence

**Open.** An independent check of the core found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/core/old-machine-displaces-moved-node.py) is expected to fail.

After a node has been moved to a new machine, the folder that was left on the old one displaces it, and confirmed calls can be gone in silence.

Nodes 4, 5 and 6 are moved as the manual says: stop, copy the folder, start at the new address, wait for /readyz. Later the old machines boot, and their service starts as it always did.
The live nodes run and answer, so the copies should refuse to start. Instead each live node exits with 2, and tells its operator to empty its folder. That happens every time.
The rest is a race. In 2 runs of 8 the kernel went on from the old copies: it said `serving`, the 40 calls since the move were gone, a spent key ran again, and there was no incident.
In 3 it was shut, and in 3 a copy caught up just before the last live node stopped. With one old machine, only a healthy node is lost.

Promise: N141, "A copy of a data folder refuses to start while its node still runs" (CHANGELOG.md); then B2 and D6.
Takes: a move by copying, and a boot of the old machines. No node is down or out of reach.
Cause: `find_original` in crates/server/src/cluster/join/original.rs asks nobody if the folder's own map lists its address. A folder that was left behind always has such a map.
