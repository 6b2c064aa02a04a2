# The hops of a slow settlement

## The problem

On [40 small machines](the-peak-on-small-machines.md) the peak had a p50 of 13 ms and a p99 of 46, against a target of 35. The p99 was 44 ms even at 400 requests a second.

## The path

About a quarter of the trades cross to a second kernel, so the p99 is their p96. Each takes four links and three commits: the hold, the other firm's decision, and the end of the hold.
The protocol needs all three. The means are those of the first rehearsal's leaders, with a beat of 4 ms.

| Stage | What waits for what | Hand-overs between threads | Mean |
|---|---|---|---|
| Client to leader | The generator's timer and its worker, a link, the door's thread | 1 | About 1 ms |
| Before each commit | The timer of the beat | 0 | 2 ms |
| Each commit | A link; the follower's socket, its node, its log and its kernel side by side, and its node again; a link; the leader's socket and its node. **Of two followers, the slower** | 4 | 5 ms, of which the sync is 1.3 to 2.2 |
| Between kernels, twice | A link, or three through carriers | 0 | About 1 ms |
| Leader to client | The door's thread, a link, the worker | 1 | About 1 ms |

That is 25 ms, with 10 links, 3 syncs, 4 timers and 14 hand-overs. With no beat, and with the 0.6 ms that a good machine takes for a sync, it would be about 12.
Four things made the tail. A checkpoint and a first lending of rights did not show in it.

1. **A leader whose host takes its time.** Every trade that touches its kernel waits several times for that host.
2. **One such follower** among the two that were not on standby. Calling the others back took longer than the delay itself.
3. **Fences.** About once a second, all kernels stood still for a commit of the slowest, a commit and the view of the home, and three waits for a beat.
4. **Syncs in new files of the log,** which also wrote metadata.

## What was built

- **A lead leaves a busy host, and stays away.** This had [lost before](the-peak-on-small-machines.md#leads-that-flee-from-stolen-time), with a window of one second and a return to the preferred leader after 24.
  The machines' meters showed that most bad hosts stay bad for minutes. Replayed on them, a mean over four seconds cut the time that leaders lose over a tenth from 25 and 40% to 2 and 4%.
- **One spare follower** stays prompt in a group of five, so a commit waits for the second quickest of three.
- **A fence lasts one round trip.** Branches answer ahead of their gates, and fences are lifted once the home's batch is settled. The lifts then prove all of it, in the same terms.
  No design without fences was found: trades on two branches share no message, so only holding back one's answer can order them.
- **Zeros are written ahead of the log.**

## Eight switches in one run

Hosts vary by more than most designs gain. So `c8e9627b` has all nodes draw their switches anew every two seconds, by the wall clock, and its `bench/switches.py` fits each one's effect.
These figures are from 180 s at the peak's rate and 90 s at three times that, fitted to the differences between seconds that are two apart. The p99s are good to about 3 and 5 points.

| Change in % | p50 | p99 | p99 at three times | CPU | |
|---|---|---|---|---|---|
| No spare | +8 | +8 | +5 | -8 | The spare is kept |
| No standby | -2 | -4 | +2 | +9 | Removed |
| No zeros | +4 | +1 | +5 | +2 | They are kept. A sync took 18% longer without |
| A beat of 2 ms, against 4 | -12 | +3 | +6 | +21 | Removed |
| Whoever has an event runs the node's round | -1 | -2 | -7 | -6 | Removed. It would hide a lack of CPU from the node's own thread |
| Kernels at the usual priority, and archives at the lowest | -1 | -1 | -10 | 0 | Removed, but worth a longer run |
| Slices of 0.3 ms for the node, the log and sockets | -2 | +3 | +8 | +1 | Removed |
| Both cores spin at the lowest priority while rounds come | +30 | +45 | +28 | | Removed |

Fences and the moving of leads had no switch, so their own gains were not measured.

## The slow seconds

With those defaults, 180 s of the peak had a p50 of 8.7 ms and a p99 of 30.7. Five seconds were over 50 ms.

| Seconds | Cause | Change |
|---|---|---|
| 3 | The lead had left a busy host, but clients sent through it for 2 to 3 s more | A stream names the leader to a client that asks. On one machine, a client then followed in under 0.25 s, against 1.8 |
| 1 | Two leaders lost a quarter of their time at once, and took a second to leave | Two windows of such a loss are enough |
| 1 | A generator's own host | None |

The next run had 8.3 and 28.4 ms, and two such seconds after the first.

- In one, nearly all trades stood still for about 55 ms, and the run counted two passes that were made again. So a pass probably met one late leader, and the other fences stood for their whole lease. The first lease is now 25 ms, where it was 50.
- In the other, one leader seems to have neither read requests nor heard its followers for 70 to 100 ms, with no stolen time and no checkpoint. That is not explained. Among 64 kernels it would touch an eighth as large a share of the trades.

The third run, on worse hosts, had 9.9 and 33.3 ms, and five slow seconds after the first. No pass was made again. In each of the five, the leader of kernel 2 lost 10 to 33% of its time.
All five machines of that group lost 8 to 29% over the first minute. In those seconds one follower was losing under half as much, but the lead took up to three seconds to move, since the rule compares means over four.
Two of the four generators also lost up to 1.7 of their four cores.

**So all three runs met 35 ms, and none met 50 ms in every second.** The full cluster was not tried. The next designs are to move replicas, and not only leads, away from hosts that stay busy,
and to compare only the last second once a leader's batches are late. Moves have become cheap enough for that: none of this run's other 29 made a slow second.

Carriers now begin at ten packets a batch and end at 7.5. By arithmetic, a leader among 64 kernels has five or six at the peak, and would have kept them after a cold start.

## Failover

Neither standby nor carriers had made it slower. On 18 nodes of [the rig](rig.md), on a busy machine, one leader after another failed for 1.2 s. These are the times until another led, in ms:

| | Before: median, worst | After |
|---|---|---|
| Killed, 20 times | 20, 25 | 19, 23 |
| Paused, 20 times | 283, 500 | 306, 505 |
| Cut off, 10 and 14 times | 312, 453 | 316, 413 |

So no gain shows in these. In the slow cases a follower's watchdog was late, probably since its own process had overslept. Before, up to 143 ms then passed until the election, because the follower with the longer log had backed off.
It now stands as soon as the other asks, and that took at most 48 ms. Rivals also settle in the pre-vote who goes on, since a split vote costs 400 ms.

A leader with a tenth of its CPU lost its lead in 1.6 to 2.3 s in three runs of the earlier build. A node with a quarter of a core returned in 3.4 s, with 62,000 contracts on its kernel. That took 0.73 s of CPU, three quarters of it to run batches again.
So the 10.5 and 14 s that were [seen before](rig.md#the-whole-table) came from a starved machine, and nothing was changed for them.

### Elections that never end

[One run](packets.md#open) had lost all its leaders for good. It was not repeated, but reading found two ways to that, and each now has a test.

- A candidate waited 400 ms for votes, however often that had failed. With syncs of 600 ms nobody was ever elected.
- Every node asked for every missing leader 10 to 40 times a second, by up to 20 messages. On 80 nodes that is over 250,000 messages a second, which could keep any vote from arriving in time.

A new leader's probes also named a cut that may not have passed its gate. The number now comes through the gate, with the positions of the streams.

One of 1,500 new seeds of the simulator failed, for an older reason. An operator's command had waited at a paused node for longer than the key window, and ran again. Now only the steps of a deploy may be that old.
The simulator still finds a fence that holds nothing, within three seeds, and a pass that skips its proofs, within five.

## Wrong guesses

- That a pass need not wait for its check at all. Chaos twice saw a read of a firm that had just merged name every kernel, though its amounts were right. The fences still do not wait for the check, but the answer does.
- That waking a virtual core is the cost, so that keeping it awake would help. It was the worst of all designs.
- That hand-overs matter. Removing three of a commit's four gained 2%.
- That stolen time wanders too quickly to follow.
- That a machine's busy time can be read from `/proc/stat`. Leaders with equal work showed 0.6 and 1.6 cores, probably because it is sampled every 4 ms, in step with the beat.
- Campaigns without a growing pause, for the first election timeout, were tried and dropped. They changed who leads in `an_old_disk_and_a_replica_that_missed_a_batch_do_not_outvote_its_leader`, which then ended with the kernel unavailable and no replica halted. No released hash changed.
