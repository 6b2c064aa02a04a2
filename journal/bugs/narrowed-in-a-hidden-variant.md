# In Rust, an upgrade can narrow keys behind a checked value in one of two like variants

Reproduction: none but its test. It was left by [narrowed-behind-a-checked-value](narrowed-behind-a-checked-value.md).

## How it showed

An `untagged` enum has the variants `(Account, BTreeMap<u64, _>)` and `(String, BTreeMap<u8, _>)`. `Account` has a `try_from` that takes none of the usual values, and no example. The schema stays the same if the `u64` becomes a `u16`.

## Cause

The decoder does not get to the first variant's map, but it does get to the second's. Nothing says which variant has complained, so the SDK does not ask for an example.

## Still open

To ask whenever any variant objects would refuse enums for which no example helps, since one variant rightly objects to the sample of another. A fix must learn which variant objects. That was not tried.

## Test

`schema::refusals::so_is_one_that_hides_them_in_a_variant_that_is_shaped_like_another` is expected to fail.
