# In TypeScript, a negative `bigint` compared backwards with a negative `number`

**Fixed.** It was found by an independent check of apps. The fix reaches only apps that are built again.

## How it showed

An overdraft limit of 5,000,000,000 allowed a debt of 9,000,000,000,000, and refused one of 5.

## Cause

`js_bigint_float64_cmp` in QuickJS ignored the sign if the exponents differed.

## Fix

A patch turns the result round for negative numbers. See [patches to the engine](../engine-patches.md).

## Test

`a_negative_bigint_is_ordered_among_floats`, in `crates/typescript/tests/typescript/engine.rs`.

## Cost

Each TypeScript app must be built and deployed again. A module that was built earlier keeps the fault, and can still be deployed.
