# In Rust, an untagged variant that an alias hid arrived as another

Reproduction: none but its test. It was left by [untagged-variant-misread](untagged-variant-misread.md).

Who found it is not recorded.

## How it showed

A `Sell { qty }` from a client or from `ctx.call` arrived as a `Buy { qty }`, and the request was confirmed.

## Cause

The macro compared the variants by their spelling. What those two send was not read back.

## Fix

As a module describes itself, the SDK compares the variants in each type's schema (`sdk/src/schema/shadowed.rs`). That sees through aliases, renames, wrappers and `flatten`, and covers enums that
derive serde's traits by themselves. If an earlier variant takes the ordinary values of a later one, the deploy and `crank test` refuse the module.

An earlier variant may still be narrower, as an address is than a string. For a client that is what the value means. `ctx.call` now has each such enum read itself back, and fails if it comes back as another variant.

## Test

`schema::refusals` has the types that are refused and those that must not be, and `in_flight::a_module_with_a_type_that_would_not_come_back_as_it_went_is_refused` deploys one.
`an_untyped_call_does_not_turn_a_sale_into_a_purchase` was expected to fail before.

## Cost

Modules are larger. Two variants that differ only by a `deserialize_with`, or by a `try_from` on a struct, look alike in a schema and are refused.

## What it left

See [generic-variant-misread](generic-variant-misread.md).

## Independent check

About forty more types were judged. Tagged variants with one content were refused, and a flattened enum was missed: [both are fixed](tagged-variants-refused.md).
