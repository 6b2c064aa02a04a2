# In Rust, an upgrade can narrow keys and strings that stand behind a value which checks itself

Reproduction: none but its test. It was left by [nested-keys-narrowed](nested-keys-narrowed.md).

## How it showed

The deploy check lets `BTreeMap<u64, _>` become `BTreeMap<u16, _>`, and a `String` a `SocketAddr`, if they come after a `Currency` in a tuple, or are flattened into a struct that has one.
That is a newtype with a `try_from`, which takes only three letters. A stored value that does not fit could then not be read until a rollback.

## Cause

The SDK learns the type of a key or a string by giving the decoder a wrong value in its place. To get there it must make up what comes first, and the `try_from` refuses that.

## Still open

No fix has been tried. No schema says what a `try_from` takes, so a better sample would only narrow the hole. Nor can the check refuse the change, since both versions have the same schema.
A fix must learn these types as the schema is made, and not through the decoder.

## Test

`rust_types::narrower_keys_and_strings_are_seen_behind_a_value_that_checks_itself`, which is expected to fail.
