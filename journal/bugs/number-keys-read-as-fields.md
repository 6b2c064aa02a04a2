# In Rust, a client's map with number keys arrived as an earlier variant that holds a struct

Reproduction: none but its test. It came with the fix of [number-keys-unsendable](number-keys-unsendable.md).

Found by an independent check of [number-keys-unsendable](number-keys-unsendable.md).

## How it showed

With `#[serde(untagged)] enum { Limit(Limit), Lots(BTreeMap<u64, u64>) }`, a client's `{"0": 5, "1": 7}` arrived as `Limit { qty: 5, price: 7 }`.

## Cause

The second reading gives serde such keys as numbers, and serde takes a number for the place of a field or of a variant.

## Fix

The deploy refuses the enum, and says to put the map first or to add a tag (`sdk/src/schema/shadowed.rs`).

## Test

`so_is_a_map_whose_number_keys_would_be_read_as_the_places_of_an_earlier_structs_fields`, which was seen to fail without the fix.

## Cost

None but that refusal.

## Independent check

The refusal and its test were read, and nothing was found. No other types were tried.
