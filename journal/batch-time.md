# Whose clock a batch follows

## The problem

Timers fire and idempotency keys expire by batch time, and batch time never goes back. So one leader whose clock
jumps a day ahead would fire every timer, expire every key, and leave the kernel a day in the future for good.

## Options

Reasoned about, with the last one built and tested in `replica/clock.rs` and the simulator.

- **The leader's clock, with a cap on each step.** A kernel that was idle for an hour needs a step of an hour, and a cap
  only slows a wrong clock down.
- **The median of the replicas' clocks.** Right while all are up. With one of three down there is no median; taking the
  earlier of two is safe against a jump ahead, but a jump back then stops time, and when the third returns time leaps,
  which fires timers that were set meanwhile too early.
- **Keep using a dead peer's last reading.** Followers do not talk to each other, so a reading can be days old, and from
  a time when that clock was the wrong one. Two faults that never overlapped would then outvote the truth.
- **The median of fresh readings; between two middle values, carry on at the steady clock's pace.** One of the two is
  right, and time that simply continues stays next to it. A new leader continues from what the old one last told it.

A new leader that has never known the time, and hears only one clock far from its own, at first took the earlier. It now waits for a third.

## Open: a leader that was suspended

A suspended machine's steady clock stops, so on waking its readings of its peers still look fresh, and it cuts batches at the time at which it
fell asleep. If all are up, another has been elected meanwhile and those batches are replaced. If the third replica is down, nobody could be, and they
commit. When the time is put right it jumps, and the keys and timers of those batches lose as much as the leader slept. After a sleep longer than the key
window, a retry with a key that is not a UUIDv7 would apply twice. The simulator showed the neighbouring case, which is fixed ([bugs.md](bugs.md));
this one is known from reading `Clock::read`, and has no test yet. If the sleeper's wall clock is right, it lasts until the first message from a follower.
If that is behind too, it lasts until the third replica returns.

Reasoned about, and not built:

- **A follower deposes a leader whose time is far behind.** Not enough: the sleeper has the longer log, wins again, and commits the same batches.
- **A fresh clock reading before each batch.** Sound only if it answers a question asked since the input came, which is a round trip at every hop.
- **Followers report the time that they have kept, and the kernel counts a key's window from a later batch.** A sleeper can cut only `batches_in_flight`
  before it must hear a follower, so a batch beyond those has a true time. Keeping a key longer is always safe. This looks best; timers need the same.
