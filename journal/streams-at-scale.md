# Streams between 64 kernels on small machines

The couriers that this entry chose were later [deleted](the-beat.md).

## The problem

Each leader has a packet for dozens of other leaders after every batch. Reckoned by hand at 45 µs a packet out and in, an ordinary leader would spend 43% of a core
on them at 500 batches a second, and the hottest 135%. Then I measured. With only **eight** kernels on 40 two-core machines, at the peak's rate for each kernel, leaders
were at 1.8 cores of 2 and p50 was 77 ms. Our own threads had 0.65 of that. The rest was the machines' tunnels, at about 190 µs a packet out and in. So a
machine can carry some 5,000 each way and do nothing else, and 64 unreplicated kernels at half the peak had a p99 of 12 s.

All figures are single short runs on noisy machines. [The first runs on 320 machines](first-runs-on-320-machines.md) has the set-up and the raw summaries.

## Designs

**Pace: let inputs gather until the packets fit.** No extra hop, but the leader still speaks to everyone.

**Couriers: followers carry the packets**, and pacing begins only when each of them is over the budget. A hop or two more, and a batch a third as long.

Both ran from one build (70c03d9, where `CRANK_WITHOUT_COURIERS` chooses; the switch is since removed), on the same 314 machines, with the same flags.

| Traffic | Design | p50 ms | p99 by second, ms | Packets in, busiest leaders | Median machine |
|---|---|---|---|---|---|
| Clearing, 50,000 a second | Pace | 133 | 3,782 falling to 166 to 312 | 5,300 | 0.5 cores |
| | Couriers | about 75 | 136 to 206 | | 1.1 cores |
| Uniform, 150,000 a second | Pace | 114 | 172 to 927 | 5,100 | 0.5 cores |
| | Couriers | 111 | 4,093 falling to 166 | 2,600 | 0.9 cores |
| | Couriers, an earlier build and other flags | 83 | 107 to 446 | 3,100 | 0.9 cores |

Couriers are kept. They are clearly better with skew, and no worse without, at twice the CPU on machines that were idle. The margin is smaller than I expected, and the
runs are not like for like: the pacing run at 50,000 was the first on a fresh cluster, which has its connections still to make.

Reasoned about, and not built:

- **A grid of relays**, 8 by 8. A leader has 8 peers, and there is one relay where couriers have two. But the relay must gather too, so the wait came out the same on paper,
  and a leader learns for nothing whether its followers are alive but not whether a stranger is. Past a few hundred kernels it is the only one of these that works.
- **A contract on the kernel of one of its firms.** That would put half of all contracts on the five kernels that are already the limit.

## How the bottleneck moved

1. **Clients' packets.** With 64 leaders each request had a packet of its own. The client now takes turns among its links above a budget.
2. **Bare acks** waited 10 ms for a ride, which between two quiet kernels seldom came. They now wait 50.
3. **Slow machines.** In a rehearsal three of 64 lost half their time to their hosts, with syncs of 7 to 27 ms, and each was a leader. A leader that is much slower than a
   follower now gives way. At full size it seldom fired: there, stolen time often left the lag under the threshold.
4. **Fuel.** Four batches of 8,000,000 in a 25 ms turnaround are 45,000 deliveries a second, half of what the largest firm needs. Fuel now grows with the gathering, and
   the large runs raised both limits by flag. The defaults still assume a fast network.
5. **Changes of courier** let packets overtake, and each gap cost a resend: 7,805 in two short runs. They now wait for each other.
6. **A courier that heard its leader and nobody else**, on a machine whose links failed by themselves. Probes went direct, and the resend went back into the hole. Any loss now
   changes that peer's courier.
7. **Overload undid the pacing.** A kernel with work left over stopped gathering, and took its popular firm for a flood and shortened its batches: more packets exactly when it had no CPU
   for them. Both are now off while couriers are engaged, which costs a flood's neighbours their short batches there. I cannot show a gain from it: the next run's hot firms fell on other machines.
8. **The hottest kernel's one thread**, where it stands now.

## Wrong guesses

- That followers have time to spare. The hottest kernel's followers run every delivery too, and carrying its packets is what starves them.
- That a rehearsal was too small to matter and full size would show what to fix. It did, but at eleven core-hours a minute, and items 4 and 7 could have been found on 40 machines.
