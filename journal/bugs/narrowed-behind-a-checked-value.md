# In Rust, an upgrade can narrow keys and strings that stand behind a value which checks itself

Reproduction: none but its test. It was left by [nested-keys-narrowed](nested-keys-narrowed.md).

Found by an independent check of [nested-keys-narrowed](nested-keys-narrowed.md).

## How it showed

The deploy check lets `BTreeMap<u64, _>` become `BTreeMap<u16, _>`, and a `String` a `SocketAddr`, if they come after a `Currency` in a tuple, or are flattened into a struct that has one.
That is a newtype with a `try_from`, which takes only three letters. A stored value that does not fit could then not be read until a rollback.

## Cause

The SDK learns the type of a key or a string by giving the decoder a wrong value in its place. To get there it must make up what comes first, and the `try_from` refuses that.

## Fix

The SDK now notices when a type has refused a made-up value and the decoder has not got to the place that is tried. It then refuses the module, and asks for an example: `#[schemars(example = &"USD")]` (`sdk/src/schema.rs`).

Ordinary types need none. A `#[data]` type with a `try_from` from a string or a number tries some usual values on itself (`schema/examples.rs`). Those are also tried as a map's keys, since a checked key hid the map's values in the same way.
So did a `SocketAddr`, and the probe is now repeated with what it has learned. A member is tried before the others of its struct, so that they cannot hide it.

To learn these types as the schema is made would need a change to `schemars`, which has no hook for the standard library's types.

An untagged enum whose variants have the same shape needed [a further fix](narrowed-in-a-hidden-variant.md).

## Test

`rust_types::narrower_keys_and_strings_are_seen_behind_a_value_that_checks_itself` was expected to fail before, and has seven more places now.
`a_type_that_hides_a_string_or_a_map_from_the_deploy_check_is_asked_for_an_example` was seen to fail without the fix.

## Cost

A checked type that takes none of the usual values needs an example, if it hides a string or a map. The schemas of such types say more, so a module that is rebuilt may differ from its own earlier build.

## Independent check

Both tests fail on the code before the fix. Nine more narrowings passed the check, all in untagged enums: [they are fixed](narrowed-in-a-hidden-variant.md).

A second check made the schemas of 56 ordinary and checked types, twice each, and each pair that was taken was equal. Four types were asked for an example, all of which hold a checked type that takes no usual value.
A `try_from` that panics on a short string, as `&code[..2]` does, made the module fail to describe itself with that panic alone. The message now says why it was given the string, and asks for an example
(`a_check_that_panics_on_a_made_up_value_is_asked_for_an_example_too`, which checks the advice outside the sandbox and cannot be compiled without it).
A node also upgraded Tidewater from a build with the earlier SDK, took the same module again, and rolled back.
