# In Rust, a second value of an actor's own type has the actor's real rows

**Open.** An independent check of apps found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/apps/scratch-state-writes-real-rows.py) is expected to fail.

In Rust, a second value of an actor's own type has the actor's real rows. So making one, or trying something on one, overwrites confirmed rows.

A shop's `Default` stocks 10 tea. A client sets 500, and gets 200.
1. `self.discount = Self::default().discount` resets one field, gets 200, and puts the tea back to 10.
2. A `&self` method tries an order on a scratch `Self { stock: Map::new(), .. }`, gets 200, and changes the real stock.

TypeScript refuses the tables of a second object, except in a static method, where `new Shop().discount` resets the row too (`hasActor` in sdk/runtime/state.ts).
Rust panics if such a map is assigned to the field. The control resets the field to a constant.

Promises: D121, B2, and `Map::new` ("A new actor's maps are empty").
Takes: nothing but plain use.
Cause: crates/sdk/src/map.rs. `Map::insert` and `remove` never look at `is_loaded`, so a map that a handler has made while the state is lent writes the actor's rows.
