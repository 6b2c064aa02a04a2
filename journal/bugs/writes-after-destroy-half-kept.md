# Rows that were written after a `destroy` were kept, while the fields were not

Reproduction: `writes-after-destroy-half-kept`, with real nodes.

Found by an independent tester of the clients and SDKs.

## How it showed

A handler destroyed its actor to clear it, and then wrote a row and a total. The answer was 200, the row was there and the total was 0. The next actor of a type with a constructor began with that row.

## Cause

After a `destroy` the SDKs skip the writing of the fields, but passed rows on to the kernel.

## Fix

Such a write fails its crank: that of a row in both SDKs, and the assignment of a field in TypeScript. Rust cannot see whether a field changes before or after the `destroy`, and all of that `self` goes with the actor. `ctx.with` begins it anew.

## Test

`quirks::a_row_is_not_written_for_an_actor_that_its_handler_has_destroyed` and `deliveries::a_write_to_an_actor_that_its_handler_has_destroyed_fails`.
Each of these tests was seen to fail without the fix.

## Cost

None.

## Independent check

An independent tester ran the reproduction again with real nodes, and it no longer showed. The fix had missed [a table that is held across a wait](ts-row-outlives-destroy.md).
