# A trade that waited in an unread stream settled twice

Reproduction: `absences::a_trade_that_waited_in_a_stream_which_the_node_did_not_read_does_not_settle_again`

Found by an independent check of [paused-node-applies-twice](paused-node-applies-twice.md).

## How it showed

A node stopped reading a stream, because too many of its answers were unread. A trade waited in the socket, and was repeated elsewhere under the same key.
When the stream moved again the key had been forgotten, and the trade settled again. No node had been paused.

## Cause

Only absences of the whole process counted towards a line's age. A stream is also left unread while too many of its lines are unanswered, as behind a dead kernel.

## Fix

Each stretch of 250 ms or more in which a stream is not read counts as an absence of its connection (`server/src/http/guard/visit.rs`).

## Test

That test. Without the fix the trade settled twice.

## Cost

Two readings of the clock for each chunk. A connection is closed, once its lines are answered, when such stretches add up to a quarter of the key window.

## Independent check

Requests that wait behind others on an HTTP/1.1 connection had the same fault: [pipelined-trade-settles-twice](pipelined-trade-settles-twice.md).
