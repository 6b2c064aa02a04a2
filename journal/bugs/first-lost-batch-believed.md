# After a vouch, a reply from the first lost batch was believed, with no incident

Reproduction: none with real nodes. The test below shows it. The simulator led to it at seed 5063 of `--only majority-wipe,paused-vat`, once `check_legs` no longer skipped seeds with messages that were too old
to be listed, and with the room for recent messages cut to 24 KiB for that run. The judge's first form had made the same mistake as the kernel, and that was what failed there.

Found by the simulator.

## How it showed

A reply that told of an effect waited at a paused caller. The callee's kernel lost the batch that had made the effect. The caller was resumed, and told its client that all was done. Its kernel listed nothing.

## Cause

A peer knew a waiting message for an orphan by its batch: that of the reopening, or a later one. But the election before a reopening adds a batch too, so the first lost batch has a lower number.
The reply was not listed either, since one that still waits is taken to be delivered as stalled. The kernel's tests had no elections.

## Fix

A waiting message is also an orphan if it is among the frames that lost batches sent (`kernel/src/recovery/lost_work.rs`). That covers a log that ends in uncommitted batches too.

## Test

`kernel/lost_work::a_reply_from_a_lost_batch_is_not_believed_though_an_election_has_taken_its_number`. It was seen to fail without the fix.

## Independent check

The reply was still believed if its kernel had forgotten the frame. That was reproduced, and is fixed. Where frames are forgotten, the news of a loss now names the batch after those that made the last messages which the
peer surely has. Those were committed, so every lost batch is that one or later. The reopening's number is no longer used.
`kernel/lost_traces::a_reply_from_a_lost_batch_is_not_believed_though_its_frame_is_forgotten` was seen to fail without this. It also demands that a reply from a surviving batch is believed.

A second check had a fork meet a second loss, at six points of the first reopening. The reply was never believed:
`kernel/lost_traces::a_forgotten_reply_from_a_lost_batch_is_not_believed_after_a_fork_and_a_second_loss`, which fails if the news names no batch. That batch is as sure as the acks, which a leader takes in [only for committed messages](uncommitted-ack-hides-a-fork.md).

## Cost

A reply that a surviving batch had made and only a lost one had sent now stalls its caller too, if it still waits. The frame `Loss` has an optional batch in place of the reopening's.
