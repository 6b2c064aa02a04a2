# In TypeScript, a handler with several undos ran out of fuel once its actor split

Reproduction: `ts-undo-runs-out-of-fuel`

Found by an independent tester of the fixes of undo pairing.

## How it showed

A store had a catalog of 300 items in its fields, which the handler never touched. An order of 20 lines, each with its undo, succeeded while the store was whole, and ran out of fuel once it was split.

## Cause

Since [an earlier fix](undo-sent-for-refused-change.md), each `ctx.undo` at a split home encoded all fields twice and stored them, so that the kernel could tell which changes it followed.

## Fix

The fields are stored only for an undo to an actor of the handler's own type, and only if they may have changed: one was set since they were last stored, or the crank has had an object of theirs in hand.
If they turn out to be as they were last stored, they are encoded once and not stored.

## Test

`deliveries::an_undo_at_a_split_actor_stores_the_fields_only_if_it_may_be_for_a_change_to_them`.

## Cost

None.

## Still open

A crank at a split home that has read a field which holds an object still encodes all fields once for each undo to its own actor, and twice if they have changed. With large fields it can still run out of fuel.
Nothing more was tried, since such an object can be changed with no further use of `this`. `deliveries::an_undo_at_a_split_actor_does_not_encode_fields_that_were_only_read` is expected to fail.
