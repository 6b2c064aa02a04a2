# In TypeScript, a handler with several undos ran out of fuel once its actor split

Reproduction: `ts-undo-runs-out-of-fuel`

Found by an independent tester of the fixes of undo pairing.

## How it showed

A store had a catalog of 300 items in its fields, which the handler never touched. An order of 20 lines, each with its undo, succeeded while the store was whole, and ran out of fuel once it was split.

## Cause

Since [an earlier fix](undo-sent-for-refused-change.md), each `ctx.undo` at a split home encoded all fields twice and stored them, so that the kernel could tell which changes it followed.

## Fix

A first fix stored the fields only if they might have changed. That left every handler that had read a field which holds an object, since it can change that object with no further use of `this`.

Undos are no longer paired with changes by their order. An escrow change has its own undo, `applyUndoable`, which never looks at the fields. `ctx.undoBy` takes its changes as a callback, and the fields are
stored once, as the crank ends. A split actor does the same work for both as a whole one.

## Test

`deliveries::an_undo_at_a_split_actor_does_not_encode_the_fields` has the order of 60 lines, with a catalog of 1,000 items.

## Cost

In a crank that has an object of the fields in hand, the engine compares the fields before and after each callback, to find changes that have no undo. For 1,000 strings that is 2 million fuel for each `undoBy`, where
an undo took 7 to 14 million at a split actor, and none at a whole one. To compare only at the crank's end would be free. But it would miss a change with no undo that cancels one with an undo, and answer `failed` with money lost.
