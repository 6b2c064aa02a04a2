# In TypeScript, a record did not find a key that it had just been given

**Fixed.** It was found by an independent check of a user's tasks. The fix reaches only apps that are built again.

## How it showed

Adding 100 and then 7 under one key gave 7.

## Cause

QuickJS 0.18 appended in place to a string that had been a property's name.

## Fix

The engine is now QuickJS 0.19, from `quickjs-wasi` 3.12.0. See [patches to the engine](../engine-patches.md).

## Test

`a_record_finds_a_key_that_began_as_the_name_of_a_deleted_member`, in `crates/typescript/tests/typescript/engine.rs`.

## Cost

Each TypeScript app must be built and deployed again. A module that was built earlier keeps the fault, and can still be deployed.
