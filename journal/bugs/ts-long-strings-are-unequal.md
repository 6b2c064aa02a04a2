# In TypeScript, `==` said that two equal long strings differed

**Fixed.** It was found by an independent check of apps. The fix reaches only apps that are built again.

## How it showed

A repeated letter of 600 characters passed a check for duplicates.

## Cause

QuickJS keeps a long joined string in pieces, under another tag, and `js_eq_slow` compared contents only under equal tags. Likewise, `js_relational_slow` rounded such a string to compare it with a `bigint`.

## Fix

Two patches have these functions treat both kinds of string alike. See [patches to the engine](../engine-patches.md).

## Test

`a_joined_string_equals_the_same_in_one_piece` and `a_joined_string_is_ordered_exactly_among_bigints`, in `crates/typescript/tests/typescript/engine.rs`.

## Cost

Each TypeScript app must be built and deployed again. A module that was built earlier keeps the fault, and can still be deployed.
