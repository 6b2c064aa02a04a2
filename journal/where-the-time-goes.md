# Where the time goes

With five deliveries and split firms, the peak was carried, but some seconds were ten times slower than the rest, and a settlement cost 215 µs of CPU.
This entry follows the limit as it moved. Each step has an entry of its own, and [earlier-figures.md](earlier-figures.md) has the final figures.

| The limit, and how we knew | What was done | Gain |
|---|---|---|
| Kernels were 79% of a saturated node, and finding rows a fifth of all | [Rows by their hash](finding-rows.md) | A fifth of a kernel's time |
| The guest was 18% | [Fewer allocations and less serde](guest-side.md) | A tenth |
| Tasks and messages were copied and checksummed too often | [Done in place](tasks-and-messages.md) | 6 to 8% |
| The profile was then flat | [The compiler's profile](compiler-options.md) | About a tenth |
| At light load the cost followed the batches | [The beat](the-beat.md) | A fifth of the CPU, and a quarter of the packets at peak |
| Slow seconds lined up with checkpoints and merges | [Spread out, and one at a time](slow-seconds.md) | The worst second from 2,300 ms to 137 |
| The node's thread waited for a core | Lower priority for kernels and archives, below | A third of the usual second's p99 on a full machine, in two runs of three |
| The generator never caught up once it was behind | [Overdue orders go to all its threads](bugs.md) | None until it falls behind |
| On separate machines, the slowest host | [Leaders leave a machine that stalls](the-beat.md#a-slow-machine-that-leads) | Not shown |

## Threads on a full machine

`7b4869d` on a quiet machine of 32 cores that saturated at about 152,000 a second, so that the peak nearly filled it. Three runs each, taken in turn.

| | The peak for 20 s: usual second's p99, ms | Saturated: thousands a second |
|---|---|---|
| As it was: 12 threads for kernels on each of three nodes | 152, 184, and one run spoiled by the generator | 156, 152, 148 |
| **Kernels at niceness 5, and archives at 10** | 190, 107, 118 | 159, 163, 157 |
| 8 threads for kernels | 124, 105, 127 | |
| A beat of at least 4 ms | 278, 214, 232 | |
| **Two threads for the node instead of one** | | 156, 164, 159 |

The two in bold were kept, but with archives at 5 too, so that they cannot starve. Fewer threads did as well, but would leave cores unused on a machine with one node.
Lower priority had [lost before](threads-and-wake-ups.md), when every wake-up of the node cut another small batch. The price is that kernels now also yield to other programs.

## What stands in the way

The last profile of a saturated cluster, before the compiler's profile was used, had 76% in the threads that run kernels, 9% in the node's, 7% in archives, 5% in sockets and 2% in the log.
The guest is 18% of all, and actors' rows about 11%. `memmove` is 6%, from more than twenty callers of which the largest has 1.2%, and the allocator is about 5%.

| Row | What stands in the way |
|---|---|
| Saturation | Three replicas each run every delivery, and that profile is flat. The designs that are left, such as keeping a waiting task's instance, were [estimated](tasks-and-messages.md) at 5% or less each, and not built |
| Nine deliveries | CPU a settlement fell by only a tenth. Its p99 of 600 ms beside a p50 of 40 suggests that the largest firm's one thread is the limit. That was not profiled |
| Light load | At 5,000 a second few batches have more than one input, and probably only the largest firm splits, so most trades take three. The beat shares writes and packets, but each batch still meets cold state on three replicas |
| One client | Eight wake-ups in a row on each hop, where the floor has three. [Two ways round them](the-beat.md#fewer-hand-offs-between-threads) cost more than they gave |
| One hot actor | Not storing the actor at all would gain 19%, by an experiment that dropped its writes |
| Replay | It is the kernel's own speed, on cold state. Only one attempt was aimed at it |
| Slow seconds on one machine | Not known. The two at peak were 121 s apart, and for 14 minutes of the long run the worse seconds fell in every other minute, so something with a period of two minutes is the first suspect. That run also counted 62 elections, so the new rule for slow leaders is the second, and the log's engine moving old entries the third |
| The first second on separate machines | Five firms are on one thread each until they have split, half a second after they become hot |
| Busy firms that change | One kernel gets a sixth of all contracts' work, which is more than one of those cores can do |
