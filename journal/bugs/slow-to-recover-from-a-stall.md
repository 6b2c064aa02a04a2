# After a stall, calls were slow or refused for over two seconds

Reproduction: `sim/stories::surges::work_is_as_usual_two_seconds_after_a_stall`

Found by the simulator.

## How it showed

Two kernels call each other at half of their capacity, and a majority of their nodes stands still for 4 s. In the third second after that, 514 of 735 calls were refused or timed out.

## Cause

The first guess was that a leader's credits ignore a swamped peer. A trace of each batch showed two other causes.

- **The election went to a replica with 1.5 s of batches still to run.** It had been paused before, and had saved the log long before it had run it. Its kernel answered nobody meanwhile, though both followers could have.
- **A new leader logged messages that its kernel could only turn down.** Packets that were under way at the change were lost, so all that followed came after a gap. Each was logged whole, on every replica, and then again when it was
  resent. One batch took 226 ms and delivered nothing. That is what swamped the peer.

## Fix

A leader that is far behind its log hands over to a voter that has run it (`node/src/replica/leader/transfer.rs`). Of a packet that comes after a gap, a leader logs only the numbers (`node/src/replica/streams.rs`).

The guess had found a real hole too. A kernel whose run queue grew refused its own clients, and never told its peers. [It now does](../admission.md#one-rule-in-the-kernel).

## Test

That story, unchanged. Of ten seeds (`SURGE_SEED`), six passed with the first fix alone. With both, all did, and the longest wait in the third second was 1.2 times usual.
A later build passed all of 40.

## Cost

Such an election is followed by one more change of leader.
