# A deploy check does not look inside the keys of a Rust map, so confirmed amounts vanish in silence

**Open.** An independent check of apps found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/apps/key-struct-changes-unchecked.py) is expected to fail.

A deploy check does not look inside the keys of a Rust map, so confirmed amounts vanish in silence.

An actor keeps `positions: BTreeMap<Lot, u64>`, and `Lot` is a `#[data]` struct.

1. Version 2 adds `venue: Option<String>` to `Lot`, which needs no migration. A client books 100 ACME at venue A and 50 at venue B.
   After `crank rollback`, the two entries read as one, and any call that writes another field stores that. After rolling forward the actor
   has 50 ACME at no venue. Every call got 200, and there is no incident.
2. Version 3 drops the field `year` from `Lot`. The deploy gets 200, where the same change to a map's values gets 409.
   100 ACME of 2020 and 50 of 2021 become 50.

The control is the same struct in a `Vec<(Lot, u64)>`, where nothing is lost and the second deploy is refused.

Promises: N87 (old code never loses an optional field), D52 (an upgrade or rollback loses nothing), D55 (a module that does not fit is refused).
Takes: a map in the state, or in a row, whose key is a struct, a tuple or an enum with contents; and a deploy that changes that key. No fault.
Cause: crates/sdk/src/schema/expected.rs, `key_schema`, describes such a key as `{"type": "string", "format": "struct Lot"}`, which is
serde's phrase and has none of its fields. So both versions have one schema. crates/kernel/src/apps/schema/outline.rs, `digest`, also passes over keys.
