# In Rust, number keys could make a part of an argument or a reply vanish

Reproduction: none but its test. An independent check of [mixed-keys-unsendable](mixed-keys-unsendable.md) found it.

## How it showed

An untagged enum has the variants `Limit { qty, steps }` and `Market { qty }`, and `steps` is a `BTreeMap<u64, _>`. A client's `Limit` was decoded as a `Market`, with no error.
A flattened `Option` that held such a map was decoded as `None`. The arguments fitted their schemas, and the types were not refused.

## Cause

JSON has only strings for keys, and in those places serde refuses a string for a number. It then tries the next variant, or takes the `Option` for `None`.
So the first reading succeeded, and the schema was asked only when every reading had failed.

## Fix

The decoder notes that it has refused a string or an integer. If it has, the value that was read is written again, and its keys that spell numbers are counted. If some are missing, the value is
read by its schema, and that reading is taken if it keeps more of them (`sdk/src/cbor/decode/keys.rs`). A reading that drops no key stands, so a Rust actor's string keys are never taken for numbers.

Every reply is now read so too. Before, that of a typed call was not, though a forward may bring it from another language.

## Test

`number_keys_do_not_make_a_flattened_option_or_an_untagged_variant_vanish` and `number_keys_can_be_read_as_strings_inside_a_flattened_option` were seen to fail without the fix.
`so_can_an_actor_in_another_language_in_its_reply` in `quirks` now has a forwarded reply too, and was seen to fail at that.

## Cost

A value whose first reading refused something is scanned once more, and written once more if it has such keys. Tidewater's module grew by 28 kB. To await a `Call<T>`, generic code needs `T: Data`, where `DeserializeOwned` was enough.
Nobody else has tried to break this.
