# A command that followed an answer at once was refused as overtaken

Reproduction: none but the test. It came with the fix of [pipelined-trade-settles-twice](pipelined-trade-settles-twice.md).

Found by an independent check of [pipelined-trade-settles-twice](pipelined-trade-settles-twice.md).

## How it showed

A client gave two changes of the policy on one connection, and sent the second as soon as the first was answered. The other two nodes were stopped for 170 ms to make the first slow.
On a busy machine 12 of 150 such commands got `409 overtaken`. Another client sent requests of 20 KB, one at a time, and its connection was closed after a quarter of the key window.

## Cause

A request was dated with the one before it unless the socket was found empty between them. The node looked only after it had written the answer, and a quick client had sent again by then.
So the second command seemed older than the first one's effect. Two large requests that were joined in this way also passed for a backlog, and all later ones then kept the first one's date.

## Fix

The socket is also looked at before each write, with a read of no bytes. If it is empty, what comes next is dated from that look.

## Test

`pipeline::tests::a_request_that_follows_an_answer_at_once_is_not_dated_with_the_one_before` failed without the fix. With it, none of the 150 commands was refused, and the connection stayed open.
That run was without TLS.

## Cost

One more poll of the socket for each write over HTTP/1.1. No format changed.

## Independent check

By reading only: a request that was sent ahead keeps the earlier date, since the look before a write counts only at the next read. Nothing was found in that.
An old absence or an unread stream also aged a new command: [fresh-command-called-overtaken](fresh-command-called-overtaken.md).
