# A constructor that fills or adjusts many rows runs out of fuel

**Fixed.** An independent check of the fix of [scratch-state-writes-real-rows](scratch-state-writes-real-rows.md) found it in TypeScript. Rust had it too.

## Cause

That fix kept a new object's rows in memory and copied them to the host at the end, so a constructor paid for each row twice. At first TypeScript also sorted all keys for each page.

## Fix

In Rust the host's share is nearly all of a row's fuel, so no copy can be afforded. But a new actor has no rows. So after 16 rows, one map of each name has the host keep them, and they are removed again unless that map becomes the actor's (`sdk/src/draft.rs`).

That way was rejected for TypeScript, where it would depend on their number whether `ctx.undoBy` covers the rows. There the interpreter's share is the larger, and a row now takes fewer calls.

| Rows that one constructor can write | 96095e44 | With the bug | Now, at least |
|---|---|---|---|
| Rust, integer keys | 165,000 | 54,000 | 165,000 |
| TypeScript, integer keys | 13,200 | 6,700 | 13,300 |
| The same, each then adjusted in a scan | 2,630 | 1,700 | 2,650 |
| The same, each then read | 6,400 | 3,600 | 6,450 |
| String keys | 11,600 | 6,100 | 11,700 |
| Tuple keys | 8,690 | 5,200 | 8,750 |
| Strings of 10 KB | 1,360 | 790 | 1,370 |

## Test

`typescript_costs::a_constructor_has_the_fuel_for_as_many_rows_as_ever` and `first_rows::a_constructor_has_the_fuel_for_as_many_rows_as_a_method` demand the last column. `first_rows::an_actor_has_only_the_rows_of_the_value_that_its_constructor_returns` guards the earlier fix.

## Cost

A Rust constructor pays the host for a large map that it fills and drops. If it keeps that map in a `static`, a later use panics. A large TypeScript value that is no string is still [read back](ts-state-never-readable.md).
