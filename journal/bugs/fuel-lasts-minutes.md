# One crank's fuel lasted for minutes

Reproduction: `fuel-lasts-minutes`

Found by the review of `72f2b53`.

## How it showed

A loop of ten instructions stopped its kernel for over nine minutes.

## Cause

The same as in [deep-frames-stop-kernel](deep-frames-stop-kernel.md). Where branches meet, compiled code may copy every local that one of them sets, and fuel counted only instructions.

## Fix

The straight run of instructions after a join costs at least one unit for every eight values that meet there. Ordinary code has more instructions than that, and pays little or nothing more.

To refuse functions with many locals would not have done: a thousand nested blocks can each copy a few, with no instruction between their ends.

Fuel is still a count and not a clock. Code that misses the cache at every load, or computes with denormal floats, spends it more slowly than ordinary code.

## Test

`sandbox`, `traps::copies_where_branches_meet_are_charged`, for an `if`, a loop's head, and blocks that end together. It fails without the fix.

The reproduction needs the new [mark of the guest ABI](old-format-not-refused.md), or it is refused for that alone. With the mark, its call runs out of fuel, and the kernel served again after 5.7 s on a very busy machine.

## Cost

Some code uses a little more fuel, which is a change of results.

## What it left

An independent check found other ways to make fuel last: see [slow-instructions-outlast-fuel](slow-instructions-outlast-fuel.md).
