# Thousands of messages and then a call blocked their receiver

Found by an independent check of [the order of messages and calls](call-overtakes-earlier-send.md). It came with that fix.

## How it showed

3,000 messages and a call to one actor on another kernel took 30 s, and another client got 504. The result was right.

## Cause

`crank/txn/sends.rs` delivered one message for each receiver at a time, and each reply ran the method again.

## Fix

Messages for other kernels travel together, in the same order, as the calls of a join do. If one of their handlers calls a further kernel, the next attempt delivers them one at a time, which still [takes the square](dividend-takes-the-square-of-its-holders.md).

## Tests

In `kernel/send_order`: `many_messages_and_a_call_take_no_more_round_trips_than_a_few` and `messages_whose_handlers_call_back_keep_their_order`.

## Cost

A second attempt, if several messages precede a call and one of their handlers calls a further kernel.
