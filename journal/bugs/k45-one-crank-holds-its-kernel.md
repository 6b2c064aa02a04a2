# One call, within its fuel, held its whole kernel for many seconds

**Fixed in part.** It covers K45, which an independent check of the guards showed on real nodes. Code that is written to defeat the count can still take seconds.

## How it showed

A handler followed links through 32 MiB, and the other actors of its kernel waited 9 to 26 s.

## Cause

Fuel counted a load the same whether it hit a cache or not.

## Fix

The sandbox finds the loads that follow links round an innermost loop, since only those wait for each other's misses. Beyond the first 2 MiB they go through a model of a cache of 1 MiB.
Under rules 3, a miss takes 250 units from an account of its own, so a crank may have two million. Other code has all the fuel that it had.

| Not built | Why |
|---|---|
| A limit on time | Replicas would differ |
| A price for every load that goes on rising with the size of memory | A guest with 64 MiB could not read it once, and large TypeScript values would become unreadable |
| The model for every load | It would add a branch to a fifth of all instructions |

## What is left

A chase whose pointer passes through memory or a recursion is not seen, nor is one in a migration. The optimiser's cases of 2 to 4 s [remain](../the-optimiser.md).
No count can be exact for every processor, and only an admin can deploy such code.

## Test

`sandbox/slow::a_chase_of_links_pays_for_its_misses_and_only_for_those`, which also runs the chase to its end under the earlier rules.

## Cost

A comparison for each such load, which was not timed. A crank that has over two million such misses now runs out of fuel.
