# In Rust, a second value of an actor's own type has the actor's real rows

**Fixed.** An independent check of apps found it.

In Rust, a second value of an actor's own type has the actor's real rows. So making one, or trying something on one, overwrites confirmed rows.

A shop's `Default` stocks 10 tea. A client sets 500, and gets 200.
1. `self.discount = Self::default().discount` resets one field, gets 200, and puts the tea back to 10.
2. A `&self` method tries an order on a scratch `Self { stock: Map::new(), .. }`, gets 200, and changes the real stock.

TypeScript refuses the tables of a second object, except in a static method, where `new Shop().discount` resets the row too (`hasActor` in sdk/runtime/state.ts).
Rust panics if such a map is assigned to the field. The control resets the field to a constant.

Promises: D121, B2, and `Map::new` ("A new actor's maps are empty").
Takes: nothing but plain use.
Cause: crates/sdk/src/map.rs. `Map::insert` and `remove` never look at `is_loaded`, so a map that a handler has made while the state is lent writes the actor's rows.

## Fix

In both SDKs a new map keeps its rows in memory (`draft.rs`, `draft.ts`). Only the runtime binds it to the actor's rows, as it loads or constructs the actor, and it then stores what the map was given. To refuse every unbound map would have broken constructors and first rows.

## Test

`a_second_value_of_an_actors_type_has_rows_of_its_own` in `crates/sdk/tests/quirks`, and `a_second_object_of_an_actors_class_has_rows_of_its_own` in `crates/typescript/tests/typescript/stores.rs`.

## Cost

A constructor's rows are copied once more. A clone of a TypeScript actor that no constructor made has no tables, and throws if it uses one.

## What the first fix broke

An independent check found two faults in TypeScript, and `stores.rs` has a test of each. A new object's table showed in `JSON.stringify` and in spreads, and is now hidden from both.
And each page of rows in memory sorted all keys, which are now kept in order. Constructors [ran out of fuel sooner](ts-constructor-rows-run-out-of-fuel.md) in both languages.
