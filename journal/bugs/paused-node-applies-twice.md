# A trade that waited at a paused node settled twice

Reproduction: `paused-node-applies-twice`

Found by the review of `72f2b53`.

## How it showed

A trade waited in the socket of a paused node, and its client repeated it elsewhere under the same key. The node woke after the key was
forgotten, and settled it again.

## Cause

The door dated a call when it read it. The simulator's judge did the same, and so excused it. A call that a door had taken but not yet
sent when its machine was suspended was also dated anew, by the steady clock.

## Fix

The server measures its own absences, by the steady and the wall clock (`server/src/absence.rs`). All that a connection brings counts as
being as old as the absences since it was opened, since old bytes may still sit at the sender. A connection counts as opened when the
listener's backlog was last seen empty. That age goes to the door, whose date then refuses what is too old. The listener opens only once the
node has read its disk. An intervention names a deadline by the clocks of the node that is to carry it out, so it cannot wait in a peer's socket.

Closing every connection after any gap would be simpler, but a busy machine would then drop healthy clients.

A freeze that neither clock of the machine shows was [covered later](k32-freeze-that-no-clock-shows.md).

## Test

`absences::a_trade_that_waited_at_a_paused_node_does_not_settle_again`, the same for a suspended node, and
`absences::an_intervention_that_a_paused_node_did_not_answer_is_not_carried_out`; the story
`delays::a_repeat_that_waited_at_a_paused_node_has_no_second_effect`. The judge now counts from when an attempt was sent.
With the age left out, all five ways of sending settled twice in both tests, and the story failed. The test of the intervention then did not end within 200 s.

## Cost

One more thread, and one lock and four readings of a clock for each call or chunk of lines. A connection is closed once the node has been
away for a quarter of the key window in its lifetime, and a wall clock that jumps forward counts as that. Peer protocol: `Question::Deadline`, and
a deadline in `Question::Intervene`. An intervention at a node that does not answer is now 503 `refused`.

## Independent check

The reproduction is gone. With the age left out, all five ways of sending settled twice, for a paused and a suspended node, and the story failed.
One sibling was found and fixed: [lines that wait in a stream which the node does not read](unread-stream-applies-twice.md).

By reading: TLS and HTTP/2 share the connection's mark, pauses of 250 ms or more add up, and a pause between reading a call and forwarding it is counted.
Shorter pauses are not counted, but the node reads its sockets between them. On a busy machine a command is refused falsely only once its own
connection has seen a second of such gaps, and it passes on a new one. A request that was pipelined over HTTP/1.1 was still dated from when its turn came: see [pipelined-trade-settles-twice](pipelined-trade-settles-twice.md).
