# A flood's neighbours

**Problem.** The scheduler gives fair turns, and the kernel's own tests show it. Yet on a real cluster, settlements that shared a
kernel with a flood went from a p99 of 2.4 ms to 19, and those across its stream from 7.5 ms to 45. A flood spends every batch's
whole budget, 2 to 4 ms of work. Four batches are in flight, so a newcomer waits behind all of them, and then for the end of
its own, at each hop. Fair turns within a batch do nothing about that.

## Options

- *Smaller batches always.* Only reasoned about: the cost of a batch already dominates at half load.
- *End a batch early in the kernel, once only a flood is left.* Only reasoned about. It shortens the newcomer's own batch, but not
  those ahead of it, and changes the logged rules.
- *Let the leader choose the budget.* It is logged, so replay is unaffected. The kernel reports how much of a batch went to a
  flood, and the leader shortens batches while others are present. Built, in three attempts.

p99 in ms, on the kernel / across the stream; `bench/run flood-… --seconds 4` on a quiet machine with 32 cores, one run each.
Quiet is 2.4 / 7.5 to 8.5, so the mark is about 7.4 / 15.

| | Remote, cheap | Local, cheap | Remote, costly | Notices a second, remote and cheap |
|---|---|---|---|---|
| Full batches | 18.7 / 45.6 | 18.8 / 43.0 | 21.0 / 50.3 | 128,000 |
| 1. An eighth of the budget, or eight times what others use | 11.5 / 32.6 | 13.6 / 32.1 | 13.7 / 34.6 | 100,000 |
| 3. By commit time, and seen sooner | 7.8 / 27.4 | 15.7 / 35.1 | 6.6 / 21.6 | 77,000 |

1. The fixed floor starved a merely popular firm on a crowded cluster ([overload.md](overload.md)), and the factor of eight, meant to
   prevent just that, gave nearly full batches back as soon as others used a tenth of the kernel.
2. The floor now follows the time that a batch takes to commit, which does not depend on the kernel's own queue, so there is no
   feedback. It keeps the kernel about busy on any disk. On a noisy machine the median wait then fell to 2.7 ms, but stayed at 9.5 for
   the flood's first second. I guessed at checkpoints; turning them off did not help. The flood was simply not seen: it was recognised by a
   backlog of 2,500, and a receiver that keeps pace never holds more than half a window, 2,048.
3. The threshold is 500.

No other vat's request was refused in any run, while settlements that needed the flooded firm were.

A local, costly flood now gives 4.8 / 16.2 against 3.0 / 9.5, and is the only one of the four within the mark. The costly floods were of 100,000 to
150,000 notices, to save time.

## What still stands in the way

These are read from the figures, not from a profile.

- *Local and cheap* is never recognised. The firm keeps pace with the drill, so no more than a crank or two of notices ever wait (no feeder was
  refused), and batches stay full: the median wait is 10 ms. A backlog is the wrong sign. Next would be the share of a batch that its two
  heaviest vats take, which needs fuel counted by vat. *Since built otherwise*: that sign would also fit a firm that is merely popular. A crank that sends over 64
  messages, or a lane from one vat that holds as many, now marks a flood (`kernel/src/admission/floods.rs`); [cold-state.md](cold-state.md) has the figures.
- *Across a stream*, a settlement makes five hops, three of them on the sender's kernel. There one crank of the drill sends 250 notices and cannot be
  cut short, and at the receiver up to 2,048 are taken in before the batch's first crank. Next would be to charge taking in to the budget.
- The price is the flood's own speed while it has company: 40% for a cheap one.

## One hot actor

By itself a firm took 148,000 notices a second before these changes, 134,000 after the first attempt and 150,000 now, against a mark of 250,000.
Nothing here was aimed at it. That is 6.7 us a notice on one thread, while the three nodes together spend 30 us, sender included. The mark needs 4 us,
so it rests on the cost of a delivery ([delivery-cost.md](delivery-cost.md)). Next would be to run a lane's consecutive messages to one actor
without storing and loading its state between them.
