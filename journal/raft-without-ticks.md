# How much of raft-rs to use

## The problem

raft-rs is fast and well tried, but four things in it do not suit a node that must be deterministic, safe from bad
input and quick to fail over.

| In raft-rs | Why it matters |
|---|---|
| Election timeouts come from the thread's random source, at every change of role | A simulator seed would not reproduce |
| A follower ignores candidates until its own timeout has run out | A closed connection says at once that the leader died, and could not be used |
| A snapshot is the state, sent through Raft, and the follower is out of the quorum until it has it | A kernel's state is hundreds of megabytes, and only a majority-agreed checkpoint may be installed |
| One protobuf struct carries every message, and many of its values panic the receiver | Its parser has an open advisory, and a peer's bytes must never stop a node |

## What was chosen

The alternatives here were reasoned about, not built.

- **Never tick it.** `replica/office.rs` calls `campaign`, `ping` and `become_follower` by our clock and seed. The
  alternative was to reseed its timeout before every tick; that fixes the first row only, and ties failover to the tick.
- **A snapshot is only a position.** It tells a follower where the log now starts. The follower acknowledges entries
  again at once, and its archive fetches a checkpoint from any peer, in its own time. This is safe because the log is
  cut only after a majority's histories hold those batches. The price is a replica that can have the longest log and no
  kernel; such a one leads only as a caretaker, to pass its log on.
- **Our own message type**, with nine variants and a plausibility check in front of `step`.
- **The whole log stays in memory.** Checkpoints bound it to about 16 MB a kernel. That removes asynchronous log reads,
  and with them a class of states that the simulator would have had to reach. The price is that a follower more than one
  checkpoint behind fetches a checkpoint where entries might have been cheaper.

## Lending the kernel

A batch must run off the node's thread, one crank at a time. A queue and a thread for each kernel would do it, but then
the order of queries, checkpoints and reloads would live in the driver, twice. Instead the kernel itself travels in the
`Run` effect and comes back in `Ran`: ownership is the lock, and any pool of threads will do.
