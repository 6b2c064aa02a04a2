# The deploy check did not look inside the keys of a Rust map

**Fixed.** An independent check of apps found it.

## How it showed

An actor kept a `BTreeMap<Lot, u64>`. A deploy that dropped a field of `Lot` got 200, and positions of 100 and 50 became 50. So did a rollback of a version that had added an `Option` to `Lot`, with one unrelated write. A tuple key could be narrowed too.

## Cause

`schemars` drops a key's schema, and the SDK had only serde's phrase for it, "struct Lot". The kernel did not look for unknown members in keys.

## Fix

The SDK learns a key's fields, items and variants from its decoder's complaints (`schema/key_parts.rs`). The deploy check compares them, and the rule for old writes looks into keys.
The description is an annotation, so a module that is built again fits its earlier build. To refuse what cannot be compared would have left deployed apps with no upgrade at all, since a migration's `Before` is compared too.
So a module from an earlier SDK is protected only once it has been built again. Keys inside an untagged enum are not described.

## Test

`apps::schema::notes::tests::a_change_inside_a_key_is_seen`, which also requires that the earlier comparison sees nothing.

## Independent check

Keys with a `tag` or a flattened field were not described. `#[data]` now hands over their schemas, and the test has both.

## Cost

It needs rules 3, and both modules built with this SDK. Describing a module takes one trial for each field name and key struct.
