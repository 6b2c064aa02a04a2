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
Such a crank is bounded: each load in a large memory takes ten units, so it has at most 50 million. Only an admin can deploy such code.

No rule can do much better. Replicas must agree, so the limit is a function of the code that ran, while its time depends on each processor's caches. A limit that holds for every processor must price each load as a miss.
That allows two million loads, and refuses ordinary code that reads 16 MiB once.

## Test

`sandbox/slow::a_chase_of_links_pays_for_its_misses_and_only_for_those`, which also runs the chase to its end under the earlier rules.
`a_hidden_chase_is_bounded_by_the_price_of_its_loads` shows the bound, and `a_hidden_chase_pays_for_its_misses` is expected to fail.

## Cost

A comparison for each such load, which was not timed. A crank that has over two million such misses now runs out of fuel.
