# When memory runs out

**Problem.** All state is in memory, and nothing counted it. A client that only opened contracts was never refused, the node aborted, and it could not start again
(`state-outgrows-memory`). The quotas for tasks and results are fixed sizes for each kernel, so five kernels could keep 5.3 GiB in a pod of 4 (`quotas-outgrow-the-pod`).
Whatever refuses work must give the same result on every replica and in every replay, so a machine's limit can reach a kernel only through its log.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| The kernel counts its bytes, and the log carries a budget that all quotas are scaled by | The count must be the same on every replica, so it cannot be the real one: it misses the allocator's waste, the log, checkpoints under way and clients' buffers. A node's budget must also be divided among kernels that fill unevenly. And every write would pay for the count |
| Treat short memory like a full disk, and take no input | Trades would stop with the growth. Keys expire only while batches run, so a node that keys had filled would never recover |
| Drop packets from other kernels while memory is full | The tasks that fill it may be waiting for those very packets |
| **The node measures itself, and each batch carries one of three levels** | Nothing can be left out of the count, the usual path pays one comparison, and the fixed quotas remain as what they are good for: sharing a kernel among principals |

[The rule](../docs/internals/kernel.md#memory) judges only a handler's first step, because that can be taken back with nothing to undo. There are two levels because work that was admitted needs
room to end: a trade whose second step adds a row must not fail at the first sign of shortage.

A follower that is full does not stop all requests, since one node's leak would then stop the cluster. A full node is not called unfit to lead either: that would hold up the very changes of members that relieve it.

## What else had to change

- **A restore held every record three times:** in its piece, in a list, and in the kernel. Actors now go straight from the piece to their pages.
- **Sealing copied every changed value.** With 46,000 sleeping tasks on a node of 256 MiB, growth was refused at 70%, and half a minute later a checkpoint took the node past 85%, which gave up 513 trades. Large values now stay shared with the kernel
  until they are compressed, and a checkpoint is not [spread over time](housekeeping.md) while memory is short. I expected that to be enough, but a seal still took 55 MiB for its many small records, and 62 trades were given up.
- **Tasks did not count towards a checkpoint,** so one held all that had come since the start. They now count as changed pages do.

## Results

Single runs on a busy machine. The rig had 8 kernels on 24 nodes of 256 MiB, with 1,000 requests a second beside the growth.

| Run | Before | After |
|---|---|---|
| `small-memory-state` | A node died | 48,958 contracts of 600 bytes, then 429. No trade given up, and the nodes restart |
| `small-memory-quotas` | A node died | 34,500 tasks, then 429. No trade given up, 217 MiB at most, and the nodes restart |
| `state-outgrows-memory`, which sets `ulimit -d` | Abort | 2,216,000 contracts, then 429 |
| `quotas-outgrow-the-pod`, inside a cgroup of 4 GiB | 5,334 MiB without the cgroup | 2,947 MiB after a restart |

## What is left

The first three have since been [fixed](bugs/k52-one-task-kills-every-replica.md).

- Growth that a request causes only in a later step is not refused while memory is short. It goes on until memory is full, and then all requests to that kernel are refused.
- Tasks that have begun are never stopped, so one endless task that adds rows can still fill a node.
- A new replica is copied to a node before anyone knows whether it fits. The copy is given up only if a survey sees the node short in time.
- Large values and results that an actor makes up itself do not yet count towards a checkpoint.
- Under `ulimit -d` the allocator's reserve counts as used, so the levels come early.
