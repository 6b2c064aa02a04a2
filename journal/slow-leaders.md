# Telling a slow leader from a busy one

## The problem

On 320 machines of two cores, leaders changed over 800 times with no fault, and on [the rig](rig.md) overload brought 480 elections. A leader gave way when its writes came back
later than a follower's. But leading takes two thirds of a core, so a busy leader's always do, and its successor was then just as slow. A leader with a tenth of its CPU still took 7.6 s to go.
And one that was paused or cut off left its kernel silent for 890 ms, since the election timeout had to allow for an overloaded one.

Both are the same question: which signs of trouble does load produce too?

## A slow machine

Only the last was built. The others failed on paper.

| Sign | Verdict |
|---|---|
| The time from a write to its acknowledgement | The old rule. It measures load |
| Time for a unit of fuel, since all replicas run the same batches | Wall time measures load again. CPU time misses a quota or a neighbour |
| How late a sleeping thread wakes | The scheduler favours sleepers, so a neighbour hardly shows |
| Cores and quota as the system states them | They miss a neighbour, and time that the host takes |
| A probe that burns CPU | Under a quota it takes that CPU from the node |
| **The disk's own time, and the most CPU that a machine has been seen to give** | As BBR describes a path by its least delay and its greatest rate. [node.md](../docs/internals/node.md#elections) has the rule |

A process whose main thread waits for a core half of the time is getting all that there is. An idle follower has at least what it has ever used, and a start or a catch-up shows that well.
An overloaded leader uses as much as its followers ever have, so it stays.

## A silent machine

| Option | Verdict |
|---|---|
| An election timeout of 300 ms | Heartbeats come from the node's thread, whose rounds overload stretches. Some forty other timeouts are multiples of it |
| Ask a silent peer for an answer | The question waits behind whatever the overloaded peer has not read yet |
| **Each end of a busy connection promises not to be silent, and its socket threads keep that** | A broken promise is reported like a closed connection, so doors and streams look for the new leader too. The simulator already raises such alarms falsely |

A process that has overslept one of its own ticks raises no alarm for five seconds. That is for crowded machines, where both ends stall.

## Measured

Twelve nodes of half a core on eight cores of a very busy machine, 8,000 requests a second, one run each. The earlier figures are from [the rig's own entry](rig.md), at other sizes.

| Workload | `c45a34cd` | Now |
|---|---|---|
| `small-overload`: elections | 480 | None |
| `small-slow-cpu`: the lead goes after | 7.6 s | 2.2 s, and stays away for the 9 s that follow |
| `small-slow-disk`: the same | 1.9 s | 1.9 s, before followers had a standby |
| `small-leader-killed`: a kernel's longest silence | 51 ms | 63 ms |
| `small-leader-paused` | 890 ms | 368 ms. It was 652 until the client left a silent node sooner too |
| `small-leader-cut-off` | 818 ms | 338 ms |

A node's return and a rolling restart are not shown to meet their mark. With 20,000 contracts, nodes were ready in 0.7 to 1.5 s, and the worst second had a p99 of 116 and 86 ms. "Usual" had been
measured as 55 ms on an earlier build, but most calm seconds of these runs had about 26, and some had 85.
In the log of one transfer, the old leader stopped cutting batches, the new one led 11 ms later, and every stream had been sent again after 27 ms. Nothing was changed for that. A clean stop also
makes every replica of its kernels take a checkpoint, which is the other suspect.

## Limits, and wrong guesses

- A machine that keeps more than half of its CPU keeps its leads. A pause by a signal or a hypervisor does not count as waiting for a core; only its silence does.
- A group at rest has no promise, so its leader is still replaced only after an election timeout.
- A machine that is quick enough to follow but not to lead is tried again after 24 s, and then after twice as long each time.
- The first runs of the overload still showed two elections. They were the rig's own: it restarts all nodes, and the preferred leaders came back a moment into the run.
- Looking for a successor only at heartbeats sampled the followers' delay at just the wrong moments, and a test caught it. The longest delay since the last look now counts.

## Does moving the lead help?

On 320 machines the lead moved 679 times in twelve minutes "for slowness". That was the rule for hosts that take time: on 80 machines it made 54 of 55 such moves. It now has a remark of its own, `busy_host`, which is no warning.

It helps, so it stays. Those 80 machines were restarted between loads of 20 s at a quarter of the peak, and in every second load the nodes were shown no stolen time. That also kept them from choosing carriers by it.
One generator lost over a core to its own host in the last four, so the figures are the other's.

| The p99 of the median second, in ms | First pair | Second | Third |
|---|---|---|---|
| With the rule, and 4 to 7 moves | 47 | 43 | 44 |
| Without | 61 | 57 | 49 |

The 320 machines show why. At the peak, the preferred leaders' hosts took 11% of their time at the median, and over 26% from a quarter of them. Those that did lead lost 1%, and nine in ten under 6%.

| A leader's host took, over four seconds | Under 2% | 5 to 10% | 10 to 20% | 20 to 30% | More |
|---|---|---|---|---|---|
| Its calls' mean wait in the run with faults, in ms | 17 | 21 | 24 | 31 | 40 |
