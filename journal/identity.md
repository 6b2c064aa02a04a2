# Identity is never inferred

## The problem

A copy of a data folder looked like a disk that had moved, and silence looked like death. Each fix added a witness: a [roll call of the members](taking-a-place.md), then [records in the shared store](the-store-as-witness.md), then a fence that a restore raised there.
Seven known issues remained, and two of them were caused by those witnesses: copies barred the true folders, and a drill stopped the live kernel. No witness can end this, since both cases have the same disks and messages.

## The design

| Question | Before | Now |
|---|---|---|
| May this folder start here? | If half of the members, and the store, did not find its original | Only at its node's address, once its own call to that address has reached it |
| Has the node moved? | If it started elsewhere | If `crank nodes move` said so |
| Is a dead node's disk gone? | If an empty node started at its address | That, or `crank nodes lost` said so |
| Who may write to the store? | The process that the store had as the node's holder | Any replica that has not halted |
| Which build computes the last batches? | The operator had to keep it, or give up its results | The node keeps a copy |

Both orders are a *vacancy*: an incarnation that no process has. Incarnations already have one order, are saved, and travel ahead of every message, so a vacancy bars the old process by the argument that held for a replaced disk. No stored layout changed.

### Options for a move

| Option | |
|---|---|
| The map's address is the truth | A node that was down while all others moved would turn each of them away. A control kernel that goes on from old disks would move nodes back |
| An order, with a count of moves first in each incarnation | Exact even against an empty disk that joins at the old address through a member that has not heard of the move. It changes every folder's layout for a case that only makes the operator repeat the order |
| **A vacancy in a note of the map** | Chosen |

`crank dev` on other ports, and the recorded folders of the tests, need all addresses changed while the cluster is down. `readdress` writes the vacancies into every folder. It is no command, since it would turn a set of copies into a second cluster.

### Options for a dead node

| Option | |
|---|---|
| An empty node that takes the place at any address | Needs a spare machine, and is a move without the control plane |
| A change of the map | The control kernel may be the one that waits |
| **Count the node as a witness with a blank disk** | Chosen. It is what an empty node would say, so the verdicts and their model are unchanged |

The first guess was that this ends every wait. It does not if a voter dies while another member is demoted, since an empty node also *votes*. Two rules were built for that, and both served on real nodes:

| Where exactly half of the voters are lost | The simulator's judge |
|---|---|
| Raft needs only the other half, and the gate holds the results back | Refused it: a batch was committed on one disk |
| Only the election does, and the winner gives the demoted member its vote back in one step | Refused it: that change neither follows a committed one nor passes through a joint step |

The second looks safe, since all those majorities overlap. But the model of rejoining assumes both rules that it breaks, so it was taken out. [A third rule](bugs/k68-forced-removal-shuts-a-kernel.md) breaks neither.

The order is reversible. A vacancy has promised nothing, so a node that returns is an ordinary restart.

### The store's lag

With 64 kernels on three nodes and a bucket 100 ms away, the store lacked 15 to 19 s of calls, while the metric said 0. Four causes added up: the tail was written every fifth round, four uploaders ran at once,
every request read the store's id before and after, and no tail was written while a segment was on its way. The metric counted only up to the last checkpoint.

A sender for each kernel now writes the tail every 800 ms, from the store's last segment on, even past later checkpoints. It reads the slots only after a failure or an election, and a bucket's id is read every two seconds.
In the same case, at about 300 calls a second on a busy machine, the oldest call that an export from the store lacks is now 1 s old, both with no delay and 100 ms away. That is one run each, rounded to whole seconds. With 16 kernels and frequent checkpoints, 100 ms away, it was 0.87 and 0.80 s.
With 5,000 trades a second on four kernels, a store in a folder and a checkpoint about every second, three kills of all nodes lost 0.51, 0.22 and 0.33 s. Just before each, the metric had said 0.48, 0.18 and 0.27.

The cost is up to 1.25 parts a second for each busy kernel, at about three requests each, and every batch is now sent twice: in the tail and in its segment.

### The copy of the program

A hard link is free, but `cp` over the installed program would change it too, and that is how a crashed node is often upgraded. So a node copies. The nodes of `crank dev` share one link, outside their data folders.

## What no design can reach

**A majority that is cloned together with its addresses, on another network, serves.** It has the disks and messages of a majority that was cut off, which must serve.

If both reach the store, whichever comes second to a kernel writes to `beside/`. An export used to read the other history in silence. Now nothing is read from such a kernel until an operator has moved one history away, and then either can be read.

If a live kernel has had no batch since the cloning, and all its replicas restart, it takes the clone's batches for proof that its own disks are old, and shuts. It has the disks and the store of a kernel whose disks were all rolled back, which must shut.

**Old disks that have run two builds with different results can wait for good.** Each may have voted with either build, on a later copy of its disk, so a vote for either result could change a released one. Only the operator knows which build served last.
`crank recover`, run with that build, ends the wait, and the replicas' reasons say so.

## What is left

- A new leader reads the tail's slots one by one before it writes, which takes seconds at a far bucket. If only the leader cannot reach the store, a follower steps in after 15 to 30 s. The metric shows both.
