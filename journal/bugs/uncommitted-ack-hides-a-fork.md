# After a vouch, a payment reached nobody, with no incident, if its uncommitted batches took in an ack

Reproduction: none with real processes. The simulator story below shows it with six nodes.

Found by an independent check of [uncommitted-message-dropped](uncommitted-message-dropped.md).

## How it showed

As in [uncommitted-message-dropped](uncommitted-message-dropped.md), the surviving log ended in batches that were never committed, and one of them sent 100 to another kernel. Here a later one had also taken in that peer's
ack for the same number. After the vouch the 100 was gone, and its kernel listed nothing.

## Cause

The reopened kernel compares only its unacknowledged frames with the peer's. But a leader that has been deposed without knowing it still takes in packets, for up to two election timeouts of its own clock. An ack in one of them
may be for what its successor has sent. In the story, the peer has a new leader that has not heard of the successor.

## Fix

A leader takes in no packet that acknowledges more than its gate has released (`Streams::admit` in `node/src/replica/streams.rs`). What was released is committed, so every ack in any log is now for the very message that this log
has under that number. A peer's reply to the successor's message comes with such an ack, and is kept out too. Tallies are exempt, since a kernel takes no ack from them.

A new leader learns what its predecessors have sent only when its first batch is released. Until then it keeps the last such packet of each peer, and judges it afterwards.

Checksums of acknowledged frames in the tally were considered and not tried. They would change the result of every recorded history with a vouch, and miss a peer that has forgotten those frames.

## Test

`stories::forks::a_payment_is_listed_if_its_deposed_leader_was_sent_the_ack_of_another` in the simulator. Without the fix it was seen to fail with "the payment is gone unlisted".

It replaces the expected failure `kernel/lost_traces::a_message_is_listed_if_its_uncommitted_batches_had_the_ack_of_another`, which handed a kernel a batch that no node cuts any more. The story also demands exact balances,
and besides that exactly one incident, which names the payment, and histories that replay.

With the fix, 500 seeds passed: 300 ordinary ones, 100 with sagas, and 100 with only `majority-wipe`, `stray-vouch`, `partition` and `pause`.

## Cost

No format or message changes. A packet that reaches a new leader before its first batch is released waits for that. If a peer sends several in that time, all but the last are sent again, which takes a commit on the
receiver and a round trip. This was not measured. A log that an earlier version wrote may still end in such an ack.

## Independent check

A reply that comes by way of a third kernel has no such ack, and was indeed taken for another. That is [a bug of its own](reply-finds-another-call.md), and is fixed.

By reading, no leader refuses a peer for good. One that gains or drops its kernel resigns, so every leader with a kernel learns what was sent before it. A reopened kernel moves its numbers on without a message,
and then sends a bare packet on every stream, which tells its leader. `streams::tests::a_new_leader_keeps_each_peers_last_packet_until_it_knows_what_was_sent` now tests both steps.

With all this, 300 seeds passed, and so did ten tests with real processes around changes of leader and vouches. Eight reproductions of bugs in vouching stayed gone.
