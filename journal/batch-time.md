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

What is left: a group that starts with a bare majority, one of them with a clock that is behind, starts behind.
