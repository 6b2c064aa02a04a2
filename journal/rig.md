# Small machines on one large one

**Problem.** On 320 machines of two cores, `c45a34cd` settled half of Tidewater's peak with no fault, and changed leaders over 800 times.
Three nodes on one large machine show little of that. There a hot kernel borrows idle cores, every node both leads and follows, and a hop takes
microseconds. Remedies cannot be compared if each trial needs hundreds of machines.

**Choice.** `bench/small` gives each node one replica, a quarter of one core and a round trip of 2 ms. It founds its cluster with the driver that all
benchmarks use, and then restarts the nodes within their limits. [The benchmarks' page](../bench/README.md#small-machines) has the workloads.

## Options

Only the chosen ones were built. The reasons against the others were not measured.

| Need | Option | |
|---|---|---|
| A share of a core | SIGSTOP and SIGCONT every few milliseconds | It needs no privilege, and first showed the cold start's collapse. One process cannot pace a hundred nodes |
| | Several nodes pinned to one core | A hot node would take its neighbours' idle time, which hides what we are looking for |
| | **A cgroup's quota on one pinned core, with a period of 4 ms** | The default period of 100 ms would be a stall. Linux gives quota to cores in slices of 5 ms, hence the one core |
| A delay | netem | Many virtual machines' kernels lack it, ours among them |
| | A TCP proxy for each pair | Over 9,000 listeners for 96 nodes, and TCP would see neither delay nor loss |
| | **A TUN device that returns each packet later, with its addresses swapped** | 50 lines with no state for a connection. With the generator it took 0.42 cores, beside 4.3 for twelve nodes. A cut is a route to a device that nobody reads |
| Disks | One real disk | All nodes would stall together |
| | **Memory** | Syncs are free, so the round trip stands for both. Workloads that limit disk or memory use a real one |
| "Usual" | The quiet seconds of the same run | A cold start has none |
| | **A separate run, with the large firms split by hand** | Without the split, every workload would measure the cold start again |

## What it shows of `c45a34cd`

The quick build, with one run of each workload and not the worst of three. A quiet machine of 32 cores held 96 nodes. They saturate at 32,920 settlements a second,
so the load is 18,513 requests, and the usual p99 is 47 ms. The generator and the delay line took 2.7 cores.

| Workload | Figures |
|---|---|
| `small-cold-start` | Usual after 6 s, at worst 71 times usual, 17 elections. That is milder than on 320 machines, which never recovered |
| `small-thin --seconds 8` | 52% answered, and 63,853 given up |
| `small-overload` | 15% of saturation, 480 elections, and no recovery in 10 s |
| `small-slow-cpu --seconds 12` | The lead went after 7.6 s |
| `small-leader-paused` | A kernel was silent for 890 ms |

The rest ran only shortened, on a crowded machine, with two kernels, half a core a node, 10,000 contracts and 3,000 requests a second.

| Workload | Figures |
|---|---|
| `small-cold-stall` | No recovery in 5 s, and 1,933 given up |
| `small-costly-actor` | It never split |
| `small-hot-contract`; `small-hot-flood` | 46% of its best rate, and others waited 134 times usual; 89%, and nobody was refused |
| `small-leader-killed`; `small-leader-cut-off` | Silent for 51 ms; 818 ms |
| `small-slow-disk` | The lead went after 1.9 s |
| `small-node-returns`; `small-rolling-restart` | Ready in 21 s; 23 s |
| `small-log-unread` | 7,617 given up |
| `small-memory-state`, `small-memory-quotas` | Nothing was refused, and a node died |
| `many-kernels --kernels 128`, at 1,000 requests a second | 3.8 MiB an idle replica |

## What it does not show

- Clients have no delay, and the delay line pays for receiving packets, which on a real machine the node does.
- A node's threads never run side by side, as they do on two cores.
- The load is half of saturation, but that is not half of the CPU, since smaller batches cost more: twelve nodes used 4.3 of their 6 cores.
  For the same reason `archive_cpu_percent` can be too low.
- With few kernels, the largest firm's kernel is not much busier than the others. On eight cores (eight kernels) the cold start of `c45a34cd` only doubled the p99,
  and with two kernels `small-moving` and `small-thin` met their targets. Judge those on 32 cores.

## Wrong guesses

- That a market of two firms trades. The generator makes the last two firms short, so the hot contract's best rate was nearly zero.
- The hot firm's best rate was first taken with cheap notices and compared with costly ones, which gave 4%. It was 89%.

## What it shows of `f2692533`

The quick build on 96 nodes, one run each. They saturate at 60,184 settlements a second, so the load is 33,805 requests, nearly twice that above. The usual p99 is 57 ms. The host took back some CPU during the first three runs.

| Workload | Figures | |
|---|---|---|
| `small-leader-killed`; `small-leader-paused` | Silent for 101 ms; 358 ms | Met |
| `small-slow-cpu` | The lead went after 2.15 s, and stayed away | Met |
| `small-cold-start` | Usual after 3 s, at worst 40 times usual. Nothing given up, and no election | Missed |
| `small-overload` | 87% of saturation, refusals within 39 ms, and no election. It was not usual again within the run | Missed |
| `small-cold-stall` | Usual after 12 s, and 53,892 given up | Missed |
| `small-moving` | 20 slow seconds, at worst 85 times usual, and 144,593 given up | Missed |
| `small-thin` | It did not end within the 150 s that it was given | No result |

## The whole table

[Another entry](figures-up-to-format-7.md#surges-and-failures-on-small-machines) has the rows that ran on 96 nodes of a quiet machine, and their plots. They come from `bench/results/small-machines.txt`, by `bench/table --read` and `bench/plot table`.
The loads ran on `2dd46f7d`. The lost leaders and the unread log ran on an earlier build, which that file names, before the changes to packets and checkpoints.

- **Overload** gave 89, 104 and 96%. The rate still sinks during the surge, and no second of the ten after it is usual. Before checkpoints had a steady budget, [the archives' threads were the cause](admission.md#what-a-refusal-costs). It was not measured again since.
- **The stall** gave up 9,938, 4,381 and 3,982 requests, against 53,892 at `f2692533`. Its first usual second came 5, 3 and 3 s after it. One later second in each run was just slow, so `usual_after_s` says 11 to 14.
- **The hot flood and the hot contract** also ran once on the earlier build. Each kept 92% and had two slow seconds, so the flood's one pass is no proof.
- **A paused or cut-off leader** costs about 370 ms in half of the runs, and up to a second in the others. The suspect is the watchdog, which turns itself off for 5 s when its own process oversleeps. That was not confirmed.
  The longest gap is that of the whole run, so a killed leader's may have come at another moment.

The other rows ran once each, on 12 nodes at 6,000 requests a second, with a usual p99 of 50 ms that was given and not measured. The machine had about twice as much work as cores, so their times say little.

| Workload | Figures | |
|---|---|---|
| `small-slow-disk`, on the earlier build | The lead went after 2.1 s | Met |
| `small-memory-state`, `small-memory-quotas`, likewise | Refused at 221 and 224 of 256 MiB. No node died, nothing was given up, and the kernel's nodes restarted | Met |
| `small-costly-actor` | It split after 0.26 s | Met |
| `small-slow-cpu` | The lead went after 10.5 s, and 8,895 were given up. It took 2.15 s at `f2692533` on a quiet machine | Missed |
| `small-node-returns`, with 250,000 contracts | Ready in 14 s | Missed |
| `small-rolling-restart`, likewise | Ready in 4.5 s | Missed |
| `many-kernels`, on its three nodes | 0.59 MiB an idle replica, and ten times the p99 | Missed |
| `small-archive` | Not run | |

`crank status` was read on nine nodes. In a surge it named each kernel that refused, and what its batches waited for. With a kernel paused, it named the streams that were stuck. It said nothing of a flood of 4,000 costly notices, and it was not checked that anyone was refused then.
A first try of that, at a load average near 200, settled almost nothing in its last six seconds: batches took up to 735 ms, and its clients gave up after 1 s. The floor of 64 credits may be too high for a node that is so starved.
