# In Rust, a client's list arrived as an earlier variant that holds a struct

Reproduction: none but its test. An independent check of [tagged-variants-refused](tagged-variants-refused.md) found it.

## How it showed

With `#[serde(untagged)] enum { Limit(Limit), Lots(Vec<u64>) }`, a client's `[1, 2]` arrived as `Limit { qty: 1, price: 2 }`.

## Cause

Inside an untagged enum, serde also reads a struct from a list of its fields. The search for such variants took a list and a struct to differ.

## Fix

It knows that they may not (`sdk/src/schema/shadowed.rs`). The deploy refuses the enum, and says to put the list first or to add a tag.

## Test

`a_list_that_would_be_read_as_the_fields_of_an_earlier_struct_is_refused`, which was seen to fail without the fix.

## Cost

A schema does not keep the order of fields, so a tuple that has the right types in another order is refused too.

## Independent check

The fix was read. A map with number keys [had the same fault](number-keys-read-as-fields.md).
