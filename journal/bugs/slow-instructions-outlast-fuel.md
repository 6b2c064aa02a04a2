# Cache misses and the optimiser made one crank's fuel last for minutes

Reproduction: `slow-instructions-outlast-fuel`. It was left by [fuel-lasts-minutes](fuel-lasts-minutes.md).

Found by an independent check of [fuel-lasts-minutes](fuel-lasts-minutes.md).

## How it showed

A chase of pointers through 64 MiB held a kernel for 128 s, a computation that the optimiser repeated in 300 branches for 75 s, and products of denormal floats for 12 s.

## Cause

Every instruction cost one unit, however long it could take. And the optimiser ran instructions that fuel had not counted.

## Fix

- **The optimiser is off.** To store each long computation where it is made was considered, but does not do. The optimiser also lifts code out of a branch that is never taken,
  and runs it at each turn of an outer loop. That was reproduced, and had not ended after a minute. It has since been [turned on again](../the-optimiser.md).
- **Loads have an account of their own**, which starts with as much as the fuel. A load takes two units from it for each MiB of memory, and ten at most. A run has used the greater of the two accounts.
  To add that price to the fuel itself was tried first, and the balance of a large split firm then ran out of fuel.
- **Arithmetic on floats costs 16.**

| A loop of | Seconds before | After |
|---|---|---|
| Square roots | 7 | 0.2 |
| Products of denormal floats | 12 | 1.3 |
| Loads that follow pointers through 64 MiB | 128 | under 20 |
| Code that is never reached | over 60 | under 1 |

Those are from a busy machine. The reproduction no longer shows the bug, but it did once while its cores were shared with five other tests. Fuel is still a count, so the worst crank lasts seconds where an ordinary one lasts 100 ms. To price every load as a miss would take most of its fuel from ordinary code.

## Test

`sandbox`, `slow::*`. `code_that_is_never_reached_is_never_run` was seen not to end with the optimiser on. The others assert the new prices.

## Cost

Without the optimiser a TypeScript delivery takes about 1.4 times as long (alternating runs). Rust guests, and the counting of loads, were not timed. Code in which over a tenth of the instructions are loads
gets less done in a crank if it has 5 MiB of memory. The prices are a change of results.

## Independent check

The largest work that one TypeScript delivery can do was measured before and after the fixes of this release, to within a few percent. It was the same for a string of 1 MiB, a list, a list of objects, a sort, a scan, and a `Map` of 90,000 entries.
`totals()` fell from 3,000 assets to 2,850, and the guide now says so; which change did that was not found out. Rust guests were not measured. By reading, the price of a load depends only on the size of the guest's memory, so
replicas agree. The adapted `fuel-lasts-minutes`, `schema-hangs-kernel` and `deep-frames-stop-kernel` show no bug.
