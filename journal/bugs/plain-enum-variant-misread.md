# In Rust, a variant of an untagged enum without `#[data]` can come back as another

Reproduction: none but its test. It was left by [generic-variant-misread](generic-variant-misread.md).

Who found it is not recorded.

## How it showed

An `untagged` enum derives serde's traits by itself, and has a narrower variant before a wider one, as `Side(Side)` before `Text(String)`. The deploy takes it. A `Text("Buy")` is stored with no error, and comes back as `Side(Buy)`.
By reading, the same happens in a call between actors, and the request is confirmed. With `#[data]` on the enum, the crank fails instead.

## Cause

Both variants have the same bytes, so reading the value back shows no change. Only `#[data]` tells the SDK which variant was written. The deploy allows a narrower variant first, since that is how a client's values are told apart.

## Fix

`#[data]` marks the variants in the schema of an untagged enum. As a module describes itself, the SDK refuses each unmarked one unless it can show that no earlier variant takes any value of a later one (`sdk/src/schema/overlap.rs`).
The message says to put `#[data]` on the enum or to give it a `tag`. An enum such as a number or a string, or one record or a list of them, is still taken. The marks do not reach the manifest.

A map's schema does not show the variants of its keys. So an untagged enum without `#[data]` is always refused as a key. The decoder's complaint about a wrong key names it.

No schema shows an `alias` or an `other`, so names alone keep no two variants apart. A hand-written `Deserialize` is trusted to take no more than its schema says.

## Test

`schema::refusals::a_variant_of_an_enum_that_derives_serde_by_itself_comes_back_as_it_was_or_is_refused` was expected to fail before. `such_an_enum_is_refused_only_if_its_variants_may_have_a_value_in_common` was seen to fail without the fix.
The other tests' untagged enums now have `#[data]`, since some of them overlap. What they assert is unchanged.

## Cost

Such an enum of another crate needs a copy with `#[data]`. What is in doubt is refused, so some enums that were safe need `#[data]` too, such as two records that differ only in the names of their fields.
With the two fixes that came with it, the tests' Rust modules grew by about 100 kB, and one by 170 kB. Tidewater's is now 1.55 MB, where it was 1.38.

## Independent check

An `alias` got past the fix: a later `Qty { qty }` was read as an earlier record whose one field had the alias `qty`, and the deploy took the enum. The comparison now lets any field that the reader does not know stand for one that it needs,
and any variant's name for any other. `names_do_not_keep_its_variants_apart_since_no_schema_shows_an_alias` was seen to fail without that.
