# A node that starts late makes all three running replicas of a kernel exit and ask to be emptied, for copies that were deleted

**Open.** An independent check found it. [Its reproduction](../../checks/known-bugs/tests/core/witness-of-abandoned-move-displaces-nodes.py) is expected to fail.

A node that starts late makes all three running replicas of a kernel exit and ask to be emptied, for copies that were deleted.

Promise: N141; a left-over or copied folder never displaces a running node.
Takes: while the cluster is stopped but for node 3, copies of nodes 4, 5 and 6 are tried at new addresses, one at a time, and deleted.
The cluster goes on with the originals and confirms calls. Node 3 starts last.
Cause (by reading): only `Incarnations::meet` applies `was_left_for`. `learn` takes the same outdated move when a member passes it on.
Control: node 3 is down while the copies are tried.
