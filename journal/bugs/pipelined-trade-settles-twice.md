# A trade that waited behind other requests settled twice

Reproduction: `absences::a_trade_that_waited_behind_other_requests_on_its_connection_does_not_settle_again`

Found by an independent check of [paused-node-applies-twice](paused-node-applies-twice.md).

## How it showed

A client sent several requests ahead on one HTTP/1.1 connection, and was slow to read their answers. The last was a trade, which it repeated elsewhere under the same key.
When that trade's turn came the key had been forgotten, and it settled again. No node had been paused.

## Cause

A request was dated from when its turn came, and not from when its bytes did.

## Fix

A request counts as having come with the first bytes that were read since the socket was last found empty (`server/src/http/pipeline.rs`). After 32 KiB of
requests in a row more may wait at the sender, so the socket must then stay empty for 250 ms. The same date holds for commands.

To count every slow request against its connection was considered. It would misdate the commands of clients that send nothing ahead.

## Test

That test. Without the fix the trade settled twice. `pipeline::tests` has the rules for an empty socket.

## Cost

A reading of the clock for each read of a client's socket. A connection that has had requests waiting without a break, for a quarter of the key window, is closed.

## Independent check

A client that sent nothing ahead could be dated with its last request. That was reproduced and fixed: [prompt-command-overtaken](prompt-command-overtaken.md). By reading, an idle spell always starts the date anew.

Also by reading: until a connection has shown a token, its meter pauses between pieces, and such a pause passes for an empty socket.
