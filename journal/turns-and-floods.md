# Turns and floods

**Problem.** With 500,000 messages queued on one actor, cheap or costly, local or remote, others must not
notice. SwingSet's single FIFO starves; the Internet Computer rotates over per-pair queues but may shed
messages, which we may not.

## The scheduler

The first two were only reasoned about.

- *Deficit round robin.* A crank can cost 5,000 turns' worth, and the loop would pass over its vat 5,000 times.
- *Virtual time, as in fair queueing.* Vats exist only while they have messages, so nearly every arrival is a
  newcomer. Admitted at the current virtual time, a steady crowd of them starves the one hot firm for ever.
  Advancing the clock by each crank's fair share cures that, but then one 100 ms crank lets a busy vat fall
  far behind the clock, and newcomers wait for it to catch up.
- *Numbered rounds in a heap.* Overspending moves a member that many rounds on, in one step. Newcomers join the
  *next* round, so the current one always ends. Tests cover the crowd of newcomers and the costly crank. This is what we use, at both
  levels and in the outboxes.

Rotations first held ids, which cost two more B-tree searches for each delivery than places in a slab do.
The change did not show above the noise of a busy machine (6.6 to 6.8 us before, 6.7 to 7.9 after).

## Where a remote flood piles up

The receiver must take in every message, so a costly flood would pile up there, where nobody can be slowed
down: the sender is on another kernel. So the receiver tells the sender, who keeps the rest in its outbox.
There the flood counts against the vat that made it, and parking works.

The news could have ridden on acks, but empty packets may be dropped or merged, and a lost "clear" would block
a vat for good. As frames of the stream, it is reliable and ordered for free.

**A wrong first version** had one signal: over the limit, *every* peer stops sending to that vat until it is
down to half. But local requests are admitted as soon as the backlog dips below the limit, so under steady
overload it never gets to half, and commits from other kernels would wait for ever with their holds open. Now
"busy" only closes the door, and a peer is held back only if its own share goes on growing. That share gets
fair turns, so it always drains.

Two smaller things keep a flood narrow. A kernel's backlog counts no vat for more than the vat's own limit, or
one flood would close the door to the whole kernel. And a flood alone gets half of the window, or everyone else
would wait a round trip for room.
