# In TypeScript, a later message of the same handler overtook an awaited call

Reproduction: `ts-await-is-overtaken`, with real nodes.

Found by an independent tester of the clients and SDKs.

## How it showed

A helper had run its `await wallet.credit(10)`, and the handler then sent `wallet.sweep()`. The sweep arrived first and missed the money. So it did in `Promise.all([wallet.credit(10), this.sweep()])`.

## Cause

A `Call` was sent by its `then`, which `await` and `Promise.all` call only in a later microtask. And a helper in a list runs before `Promise.all` sees the calls that precede it.

## Fix

The engine looks `then` up at once, so the look sends the call. While another call is written but not yet spent, messages wait in an outbox, and `Promise.all`, `allSettled`, `race` and `any` put
their leading calls ahead of those that were written later. The outbox is emptied before any ask whose order matters, such as an undo. If that has let a later message to the same actor leave, the list throws, and says what to write.

A call's undo is now also attached where it is awaited, and `timeout` or `undoWith` on a call that has been sent throws, where it did nothing.

To sort a crank's messages by when they were written would have broken `b.send(); a.send()`.

## Test

`post::no_message_overtakes_a_call_that_was_awaited_before_it`.

## Cost

One more copy of each message inside the guest, which was not measured. Code that only asks whether a call has a `then` sends it.
