# In Rust, no client could send a map with number keys inside a tagged enum

Reproduction: none but its test. An independent check found it.

## How it showed

A method took a `BTreeMap<u64, _>` inside `tag`, `untagged` or `flatten`, or a map with 128-bit keys anywhere. It built and deployed, and each call from a client with such an entry was refused as a bad argument.

## Cause

JSON has only strings for keys, and the decoder turned one into a number when it was asked for a number. In those places serde takes the key before it knows that.

## Fix

A value that cannot be read otherwise is read again, with each such key that spells a number as that number (`sdk/src/cbor/decode.rs`). So nothing that could be read before changes its meaning.

## Test

`a_client_can_send_a_map_with_number_keys_wherever_it_is`, which was seen to fail without the fix.

## Cost

An argument that does not fit is decoded twice. One that has both number keys and string keys made of digits in such places is [read by its schema](mixed-keys-unsendable.md).

## Independent check

The second reading [could misread a map](number-keys-read-as-fields.md). A map with number keys that is itself flattened could be neither sent nor stored, and now can: `such_a_map_can_be_sent_and_stored_if_it_is_flattened` was seen to fail first.
