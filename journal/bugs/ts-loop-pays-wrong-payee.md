# In TypeScript, a closure saw the variables of its loop's next round

**Fixed.** It was found by an independent check of apps. The fix reaches only apps that are built again.

## How it showed

A payroll that owed 100 and 7 paid 0 and 14, if a round ended with `continue` or a caught exception.

## Cause

QuickJS parts a closure's variable from the frame when its block ends. A `continue` in `for (let ..; ..; ..)` jumped past that, and so did an exception.

## Fix

A `continue` now leaves the scope of the loop's variables, and every block closes its variables as it is entered. The variable of a `catch` had the same fault, and has a patch of its own. See [patches to the engine](../engine-patches.md).

## Test

`a_round_that_ends_with_continue_keeps_its_own_variables` and `a_block_that_an_exception_leaves_keeps_its_own_variables`, in `crates/typescript/tests/typescript/engine.rs`.

## Cost

Each TypeScript app must be built and deployed again. A module that was built earlier keeps the fault, and can still be deployed.
