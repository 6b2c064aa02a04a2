# An upgrade could narrow keys and strings inside a tagged or flattened struct, or drop a variant that is a key

Reproduction: none but its tests. It was left by [upgrade-narrows-map-keys](upgrade-narrows-map-keys.md) and [upgrade-narrows-string](upgrade-narrows-string.md).

Who found it is not recorded.

## How it showed

The deploy check let `BTreeMap<u64, _>` become `BTreeMap<u16, _>`, and a `String` a `SocketAddr`, in the struct of `#[serde(tag = "kind")] enum { Buy(Order) }`, in anything flattened, and in the values of a map whose keys are an enum.
It let a map's keys go from `String` to an enum whose variants have doc comments. What was stored or on its way could then not be read.

It also let number keys become strings in an argument, which could not be read inside a tagged enum. And it let a flattened `Option` of a struct gain a field, after which all that old clients sent of that struct was read as `None`.

## Cause

The SDK learns these things by giving the decoder a wrong value in each place. The decoder never got so far if the tag stood beside a reference, if the members beside a flattened one were missing, or if the key `"1"` did not fit.
`schemars` describes a documented enum as any key, and a flattened `Option` as if each of its fields could be left out alone.

## Fix

The trial value has the tags that stand beside a reference or a union, a key that fits, and if need be all required members (`sdk/src/schema.rs`). The variants of a key are learned from the decoder too.
`#[data]` describes a flattened `Option` as its content or nothing (`schema/flattened.rs`). The decoder has a last reading in which number keys are text.

## Test

`rust_types::narrower_keys_and_strings_are_seen_wherever_they_are`. A first form of it showed the bug in nine of twelve places. `a_flattened_option_may_not_gain_a_field_that_it_needs` was seen to fail without the fix.
`number_keys_can_be_read_as_strings_inside_a_tagged_enum` was not run without it.

## Cost

The schemas of such types say more, so a module that is rebuilt may differ from its own earlier build. State whose keys gain a variant needs a migration, as it always did if the enum had no doc comments. An argument that does not fit is decoded three times.
Two of the tests' Rust modules grew by 5% and 10%.

## Independent check

The trial value is refused too early if a value with a `try_from` must come first. That was reproduced, and [has been fixed](narrowed-behind-a-checked-value.md). The rest of the probe and `flattened.rs` were only read, and nothing else was found.
