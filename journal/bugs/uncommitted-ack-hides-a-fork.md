# After a vouch, a payment can reach nobody, with no incident, if its uncommitted batches took in an ack

Reproduction: `kernel/lost_traces::a_message_is_listed_if_its_uncommitted_batches_had_the_ack_of_another`, which is expected to fail. It was not tried with real nodes.

## How it showed

As in [uncommitted-message-dropped](uncommitted-message-dropped.md), the surviving log ends in batches that were never committed, and one of them sends 100 to another kernel. Here a later one has also taken in that peer's
ack for the same number. After the vouch the 100 was gone, and its kernel listed nothing.

## Cause

The reopened kernel compares only its unacknowledged frames with the peer's. But a leader that has been deposed without knowing it still takes in packets, for up to two election timeouts. An ack in one of them may be
for what its successor has sent.

So it takes all of this: the deposed leader sends a message in that moment, the peer's ack of the successor's message reaches it, it never hears from the successor, and then only its disk survives.
By reading, a node that has had the successor's message sends its acks to the successor (`node/src/routes.rs`). So the peer's leader must also have changed just then, or have given up on the successor.

## Still open

No fix was written. These were reasoned about:

- A tally could have the checksums of acknowledged frames too. That changes the result of every recorded history with a vouch, and misses a peer that has forgotten them. Nor does it help if the same packet
  had a reply to the successor's task, which by reading would find the deposed leader's task of the same number.
- A leader could drop a packet that acknowledges more than it has released. That is cheap, and every such ack does so, since the deposed leader cannot commit the batch that has the number. But a new leader does not know
  at first what its predecessors have released (`node/src/replica/streams.rs`), so this would drop packets at every change of leader. It looks like the right fix, and needs a test with nodes, which would replace this one.
