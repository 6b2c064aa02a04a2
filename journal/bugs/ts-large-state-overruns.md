# A TypeScript call answered 200 and stored garbage in place of a large state

Reproductions: `ts-large-state-overruns` and `ts-undo-garbles-large-state`, with real nodes.

Found by an independent tester of the fix of [hash-map-fakes-an-effect](hash-map-fakes-an-effect.md).

## How it showed

An actor with over 820 KB of fields was given as large an argument, after an upgrade that reordered its fields, or while it was split and with a `ctx.undo`. The answer was 200, and part of the stored state was the engine's heap.

## Cause

The wire has room for the stored state, the argument and the new state. The fixes of `hash-map-fakes-an-effect` and `undo-sent-for-refused-change` put a fourth value there, to compare with. Bytes past the end were dropped, and the ask was put all the same.
The first of those fixes also failed every handler of a state that an upgrade had made larger than 1 MiB, even one that would shrink it.

## Fix

The SDK keeps a digest in place of that copy. Whatever has run past the end of the wire throws before it is used. A state that cannot be written as it was found simply counts as changed.

## Test

`deliveries::the_largest_state_takes_the_largest_argument_whatever_its_stored_bytes` and `deliveries::what_finds_no_room_is_not_sent`.

## Cost

Up to two digests of the fields in a crank that begins an actor or finds other bytes than it would write, and two more for each `ctx.undo` at a split actor.

## Independent check

An independent tester ran the reproduction again with real nodes, and it no longer showed. The fix held in every variation that was tried.
