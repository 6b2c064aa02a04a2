# In TypeScript, a `Set` did not find an equal long string

**Fixed.** It was found by an independent check of a user's tasks. The fix reaches only apps that are built again.

## How it showed

Twenty instructions that were each sent twice were all paid twice.

## Cause

QuickJS 0.18 hashed a joined string otherwise than the same string in one piece.

## Fix

The engine is now QuickJS 0.19, from `quickjs-wasi` 3.12.0. See [patches to the engine](../engine-patches.md).

## Test

`a_set_finds_a_joined_string`, in `crates/typescript/tests/typescript/engine.rs`.

## Cost

Each TypeScript app must be built and deployed again. A module that was built earlier keeps the fault, and can still be deployed.
