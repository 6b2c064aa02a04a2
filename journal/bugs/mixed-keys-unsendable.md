# In Rust, a client cannot send number keys beside string keys that spell numbers

Reproduction: none but its test. It was left by [number-keys-unsendable](number-keys-unsendable.md).

## How it showed

An argument has a `BTreeMap<u64, _>` and a `BTreeMap<String, _>`, both inside `tag` alone, `untagged` or `flatten`. If the second has a key such as `"7"`, a client's call is refused as a bad argument. Nothing is changed or misread.
Actors can send such a value, and it can be stored. An enum with both `tag` and `content` takes it, if the tag comes first.

## Cause

There serde takes each key before it knows what is wanted, and later turns neither kind into the other. The decoder gives all such keys as text, or all as numbers.

## Still open

To try each map both ways takes exponential time, and to refuse the type would refuse code that works for all other keys. A fix would have the decoder follow the type's schema. That was not tried.

## Test

`a_client_can_send_number_keys_beside_string_keys_that_spell_numbers` is expected to fail.
