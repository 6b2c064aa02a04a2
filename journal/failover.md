# Failover, restarts and idleness

Figures are from a quiet machine with 32 cores, one run each: 12 kernels, clearing skew, 25,000 requests a second, which was
about half of what that build could carry there. Tidewater's 105,000 was out of its reach.

## What to measure

The longest time without any settlement says little: with one node of three gone, three trades in ten touch none of its kernels.
The generator now also keeps the longest silence of each kernel, and the benchmark shows the longest single wait beside it.
That second figure found the one real fault here.

| | A kernel's longest gap | Longest wait |
|---|---|---|
| Killed | 89 and 122 ms | 134 and 190 ms |
| Cut off from its peers, but not from clients | 847 ms | 5,177 ms: the whole outage |
| The same, after the change below | 861 ms | 1,712 ms |
| Paused | 849 ms | 1,155 ms |
| Killed, to come back with an empty disk | 105 ms | 172 ms |

## A node that clients can reach and its peers cannot

It passes the client's health check, and its door rightly holds what it has already forwarded, for that may have been saved. So those
requests waited until the network healed. Worse, a client that asked *it* for routes was told that every other node was down.

- *Have the door answer `unknown` once no leader can be found.* Only reasoned about. That takes two election timeouts after the
  leader resigns, about 2.5 s. It would still help plain HTTP clients, which now wait for their 10 s limit.
- *Probe `/readyz`.* Only reasoned about. Every node is unready during any election, and one with a halted replica always.
- *Ask the others.* Built. A silent link has the routes refreshed from another node, and gives up its attempts if that node sees a
  majority and not this one. A view of a minority is ignored.

## A node's return is noticed

In the second in which leaderships go back, p99 was 91 to 168 ms, against about 20 in a calm second.
`return_met` often passes all the same, because the worst quiet second is itself 45 to 120 ms, probably for a checkpoint. A leader cuts no batch while it hands over, all of
a node's kernels go back at the same moment, and each stream to them must then find its place again. With a follower that leads
nothing, its loss did not show (19 and 26 ms against 18 and 58), but its catching up did (42 and 51 ms against a usual 10). Neither was
profiled or changed. Next would be to hand over one kernel at a time, only once the successor is within a batch or two, and to
limit the rate at which a follower far behind is sent entries.

## Restarts

Nothing needed changing. `long-history`, on 20 cores of a crowded machine:

| Deliveries behind the firm | All nodes restarted | One node wiped |
|---|---|---|
| 2,000,000 | 0.83 s | 0.77 s |
| 20,000,000 | 1.20 s | 1.23 s |

Across twelve restarts with histories of up to 3,000,000, times ran from 1.0 to 1.8 s in no order, so that difference is within what the distance from the
last checkpoint and the machine's noise make. The wiped node serves before it has filled its history in, which does take longer the more there is.

One early run hung. That was the benchmark's fault: it started a killed node again while its last thread still held the port.

## A kernel unreachable for two minutes

Nothing needed changing. At 3,000 requests a second on the crowded machine, the surviving nodes peaked at 499, 475, 535 and 534 MiB in the outage's four
quarters. Traffic that did not need the kernel was never refused. 135,000 settlements that did were delayed and 53,000 refused, and a flood of
500,000 arrived once and in order within 13 s of its return. That machine was too noisy to compare waits on.

## Idle

64 idle kernels write nothing. They took 1.4% of a core a node while a node had one thread, and 3.5% once it was split into shards, which missed
the 2% mark. Side by side on the crowded machine, `--node-threads 1` gave 1.67% and 4 gave 3.83%.

By thread, 3.3% was 1.7 for the shards, 0.8 for sockets, 0.6 for kernels and 0.1 for archives. So it was not the archive's scrub, which was the first
suspect, but ten heartbeats a second for each group, and a wake-up a second for each kernel's own scrub. A group at rest now keeps every third
heartbeat, which leaves every timeout as it was, and an idle kernel saves up eight seconds of checks. That gave 1.1%, on the crowded machine. Letting groups
rest on one heartbeat between their nodes would cost less still, but needs a second way to detect failure; it was only reasoned about.

It crept back to 2.5% once there were landmarks, and this time it was the archive's scrub: 1.2% by thread, mostly looking up paths. I guessed that it kept listing
empty folders, made it remember them, and gained nothing. `strace` showed that they were not empty. The scrub's pace is in bytes, so it listed and read
one small landmark three times a second for every kernel. A pass now begins at most every eight seconds. Side by side on the crowded machine, the busiest node took 1.92, 1.79
and 1.65% against 2.51, 2.60 and 2.25. Kernels with long histories scrub at their full pace, which will cost more; that has not been measured.

## Steady load

Only a short run was made: 150 s at 6,000 a second, with keys kept for 60 s. Memory rose to 620 MiB in the first 45 s and stayed between 596 and 656.
The slope gave 415 B a key, far above the kernel's own 50 to 100 B, because logs and checkpoints were still growing to their usual size: it takes the full half
hour to mean anything. p99 rose from 23 to 66 ms, but a test suite started on the same machine meanwhile, so flat latency is not shown.

The full half hour has since been run, and gave 94 B a key: see [earlier-figures.md](earlier-figures.md#over-time).
