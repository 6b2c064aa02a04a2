# In TypeScript, a later message of the same handler overtook an awaited call

Reproduction: `ts-await-is-overtaken`, with real nodes.

Found by an independent tester of the clients and SDKs.

## How it showed

A helper had run its `await wallet.credit(10)`, and the handler then sent `wallet.sweep()`. The sweep arrived first and missed the money. So it did in `Promise.all([wallet.credit(10), this.sweep()])`.

## Cause

A `Call` was sent by its `then`, which `await` and `Promise.all` call only in a later microtask. And a helper in a list runs before `Promise.all` sees the calls that precede it.

## Fix

The engine looks `then` up at once, so the look sends the call. That fixes the first form.
A call's undo is now also attached where it is awaited, and `timeout` or `undoWith` on a call that has been sent throws, where it did nothing.

The compiler fixes the second form (`compiler/lists.mjs`). In a list that is written inside `Promise.all`, `allSettled`, `race` or `any`, it wraps each item that may be a call, and each spread,
so that the call is sent where it stands. A list that was made elsewhere cannot be treated so, since its calls might yet get a timeout or be sent one way. The build refuses it if its type mixes calls with promises.
A list whose type hides that, such as `unknown[]`, or that goes to a package's own combinator, still has its calls sent when they are awaited.

## What was tried, and undone

Messages waited in an outbox while another call was written but not yet spent, and a list put its leading calls ahead of those that were written later. If an undo, a timer or a request had already let
a later message to the same actor leave, the list threw. An independent tester of that fix found that it caused two bugs, which were no better than the old one:

- `ts-list-overtakes-sent-message`: in `const sweep = w.sweep(); w.credit(10).send(); await Promise.race([sweep, ctx.sleep(5000)])`, the sweep overtook a credit that had already been sent.
- `ts-ordinary-list-throws`: `Promise.all([w.balance(), this.peek(id), ctx.fetch(url)])` threw, which stalled a request that had had an effect.

At run time, `const c = a(); b().send(); all([c, p])` looks the same as `all([a(), helperThatSendsB()])`, so no outbox can be right in both. To sort a crank's messages by when they were written would break `b.send(); a.send()`.
Only the compiler can tell them apart.

## Test

In `post`, `no_message_overtakes_one_that_was_sent_or_awaited_before_it` and `a_list_may_hold_calls_beside_a_request_or_an_undo`.
`a_list_of_calls_and_helpers_is_sent_in_the_order_written` was the expected failure, and now has spreads and untyped items too. `mistakes/lists.ts` has the lists that are refused.

## Cost

Code that only asks whether a call has a `then` sends it.
