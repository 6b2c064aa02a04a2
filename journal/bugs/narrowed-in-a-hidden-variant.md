# In Rust, an upgrade could narrow a key or a string in one of two like variants

Reproduction: none but its test. It was left by [narrowed-behind-a-checked-value](narrowed-behind-a-checked-value.md).

Found by an independent check of [narrowed-behind-a-checked-value](narrowed-behind-a-checked-value.md).

## How it showed

An `untagged` enum has the variants `(Account, BTreeMap<u64, _>)` and `(String, BTreeMap<u8, _>)`. `Account` has a `try_from` that takes none of the usual values, and no example. The schema stayed the same if the `u64` became a `u16`.
A stored value that did not fit could then not be read until a rollback.

An independent check found that no checked value is needed. A `String` could become a `SocketAddr` if another variant had a `String` in the same place, or if an earlier variant was an `f64`.
Two variants could exchange the widths of their keys. A key that was an untagged enum could lose its `String`.

## Cause

The SDK learns what a place takes from the decoder's complaint about a fraction. Serde tries every variant, and all their complaints went into one set. So another variant could speak for one that had changed, or that had never got to the place.

## Fix

The SDK counts, in the schema, the places in other variants that the same value leads to (`sdk/src/schema/rivals.rs`), and keeps the complaints in their order (`schema/expected.rs`).

- If there is one complaint for each place, the order says which is whose, and the schema is exact. Where a variant takes the fraction, bytes that are no text are tried too.
- If not, and a made-up value on the way was refused, the variant may be hidden. The deploy asks for an example or a `tag`. It first looks for a value that all variants take.
- Otherwise the place's own complaint is among those heard. If they differ, they all go into its `format`, in order and with the variant's place, so an upgrade that changes any of them is refused.

To have `#[data]` give each variant a decoder of its own would have left out generic enums, and those that derive serde's traits by themselves.

## Test

`schema::refusals::so_is_one_that_hides_them_in_a_variant_that_is_shaped_like_another` was expected to fail before. `variants_of_one_shape_are_refused_only_if_one_may_be_hidden` and
`rust_types::another_variant_of_the_same_shape_does_not_stand_in_for_one_that_is_narrowed` were seen to fail without the fix, the latter in all of its cases but that of the untagged key, which came later.

## Cost

An untagged enum needs a `tag` if two variants of one shape take no example in common before a string or a map, or have maps in the same place whose keys are different enums with descriptions.
Where the complaints cannot be told apart, a safe widening is refused too. The schema of such an enum may differ from that of an earlier build.
