# Two fields of a Rust actor that each hold a `Map` inside a struct are one map, so a write to one overwrites the other's confirmed rows

**Fixed.** An independent check of apps found it.

`struct Side { levels: Map<u64, u64> }` and `struct Book { bids: Side, asks: Side }`, both marked `#[crankworks::state]`, build and deploy with no word.
A bid of 100 at the price 10 gets 200. So does an ask of 7 at that price. The bid is now 7, and the book has each order on both sides.
By reading, a `Map<String, Side>` likewise gives all its keys the same inner rows, and the manifest lists no inner map, so no deploy checks it.

The control has two `Map` fields in the actor itself.

Promises: D121 (a stored value comes back equal, or the build or the call is refused), B2.
Takes: nothing but plain use. By reading, `#[data]` does not take a `Map`, which leads an author to `#[state]`. TypeScript refuses a nested table.
Cause: crates/sdk-macros/src/data.rs, `expand_state`, names a map by its field alone, and makes its struct `Data`, so that it can be nested.
crates/kernel/src/crank/writer.rs, `put`, takes rows of a map that the manifest does not declare.

## Fix

A struct with maps says so when its schema is made. A module cannot describe itself, and so cannot be built or deployed, if such a struct is anywhere but at the top of an actor's state: in a field, a row, an argument or a result.

## Test

`only_an_actors_whole_state_may_have_maps` in `crates/sdk/src/schema/nested_maps.rs`.

## Cost

Such an app must move its maps. Rows that were already mixed cannot be told apart, and a module that was built earlier goes on as it did.
