# A TypeScript handler wrote a row for an actor that was destroyed while it waited

Reproduction: `ts-row-outlives-destroy`, with real nodes.

Found by an independent tester of the fix of [hash-map-fakes-an-effect](hash-map-fakes-an-effect.md).

## How it showed

A handler kept a table in a local across a wait, during which its actor was destroyed. It then set a row and was answered 200. The next actor of that name began with the row.

## Cause

Only the handler's `this` began an absent actor anew, or failed, and a table in a local passes it by.

## Fix

`Table.set` does the same. In Rust the actor's own `Map` is lent only to a closure, which cannot wait.

## Test

`deliveries::a_table_that_was_kept_across_a_destroy_begins_its_actor_anew_or_fails`.

## Cost

None.

## Independent check

An independent tester ran the reproduction again with real nodes, and it no longer showed. The fix held in every variation that was tried.
