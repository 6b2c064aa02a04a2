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

## A leader that was suspended

A suspended machine's steady clock stops, so on waking its readings of its peers still look fresh, and it cuts batches at the time at which it
fell asleep. If all are up, another has been elected meanwhile and those batches are replaced. If the third replica is down, nobody could be, and they
committed. When the time was put right it jumped, and the keys and timers of those batches lost as much as the leader had slept. This was found by
reading `Clock::read`; the story `suspended_leader` then showed a batch 60 s late.

Reasoned about, and not built:

- **A follower deposes a leader whose time is far behind.** Not enough: the sleeper has the longer log, wins again, and commits the same batches.
- **A fresh clock reading before each batch.** Sound only if it answers a question asked since the input came, which is a round trip at every hop.
- **Count a key's window from a later batch, and shift timers once the sleep is known.** This was my plan, and it was wrong: an actor that stores
  `now` plus ten minutes in its own state cannot be corrected afterwards. The late batch must not commit at all.

Built, as two defences that do not rely on each other:

1. **The late batches are refused, and their leader lets them go.** Every message carries the time that its sender has kept. A replica whose two
   clocks agree drops messages that are over two seconds behind, and tells their sender the time. The sleeper resigns and then *votes as if it had never
   written what it did not commit*, so the shorter log wins and replaces them. That is safe for the same reason as a leader's crash before its own write,
   and needs nothing saved. Both reactions are bounded, or a node whose one oscillator drives both clocks fast could unseat leaders for ever: a leader yields
   once to a peer that is ahead, and a follower believes a leader that has outlasted three election timeouts.
2. **Keys age by a clock that takes no long step**, at most a 32nd of the window a batch, and are kept one step longer. So no jump of batch time, whatever its cause,
   can make a retry apply twice. It costs 3% more memory for keys, and a quiet kernel keeps its few keys longer.

What remains cannot be told from the inside: if the only follower has restarted during the sleep and the sleeper's wall clock is behind too, it is one wall clock against another.
An independent reading found more that remains, though no run has shown it. A sleeper that restarts forgets that it had let its batches go. A follower that restarts takes
them for its floor, and so votes for no shorter log. Either way the sleeper may win, and commit them late. Neither loses a batch.
The simulator's `hibernation` fault puts the first defence among all the others. My first tolerance was ten seconds, and it failed 2 seeds in 10,000:
a shorter sleep went unnoticed, and where the key window was shorter still, fresh keys were refused as dated ahead. Then 3 in 5,000 showed that a follower
which has restarted has kept no time to object with; it now goes by the two wall clocks, where both say that the kept time is late.
