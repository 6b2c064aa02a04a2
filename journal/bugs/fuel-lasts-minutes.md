# One crank's fuel lasted for minutes

Reproduction: `fuel-lasts-minutes`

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

## Still open

The reproduction, which differs from the original by the mark alone, no longer shows it. But an independent check found other ways to make one crank's fuel last (`slow-instructions-outlast-fuel`). These times are from a busy machine.

| A loop of | Seconds |
|---|---|
| Nothing | 0.2 |
| Divisions | 1.3 |
| Square roots | 7 |
| Products of denormal floats | 12 |
| Loads that follow pointers through 1, 8 and 64 MiB | 3.5, 30 and 128 |
| A chain of 3,000 instructions, which the optimiser repeats in each of 100 and 300 branches that use its result | 43 and 75 |

No fix was built. A price that covers a cache miss would charge ordinary code several times over. The repeats could be prevented by storing the result of each long chain where it is made, which takes following values through locals.
