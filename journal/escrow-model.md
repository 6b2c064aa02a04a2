# The escrow's model

The escrow's protocol goes wrong, if at all, in rare orders of events: a hold that ends while its branch closes, or a recall that
crosses a merge. Random tests meet few of those. `crates/kernel/src/escrow/model` explores all of them at a small size, with Stateright.

It runs the kernel's own `Home`, `Branch`, `Lifecycle` and `Sums` over a store in memory, so there is no second
description of the protocol to drift from the first. There are a home, two branches and two assets, with an ordered channel
between each pair of parts. A change may begin at any part, open or closed, and a hold may commit or release at any time.

## What is checked

After every step, against the model's own record of the changes in 128-bit numbers:

- No amount is negative or above 2^63 - 1. Ownership, rights to spend, room and the count of holds are conserved, counting messages.
- A refusal comes only while the actor as a whole is short, counting open holds.
- A change tries again only when it is woken. It never sleeps when no message is under way, when its rights are at the home, or for a silent branch whose rights it does not need.
- A branch has free rights only while the home counts it as a borrower. An actor splits by itself only after every kernel has acknowledged its ping.
- An accepted read is the sum of all changes made before it began and of some whole ones made since. With no message under way
  it is accepted at once, and is exact.
- Nothing panics, a closed branch keeps no row, and no merge stops halfway.

Each size must also reach the rare paths that it is there for.
- A hold that waits for funds sleeps only while the actor as a whole lacks them.

For a while the model let the home be overdrawn by one share between two pages of a merge. A line for funds could then have missed its wake-up. Now a closing branch's share
comes with its account, and only unused shares come with its last page. No part's rights may be negative again.

## Sizes

These counts are from before [the protocol moved](the-kernels-escrow.md). The size with a timer has since become four of a wide actor, which lends on demand and by [a table](shares-in-one-table.md), and pauses in its merge.

Each allows up to three splits and merges by hand, unless it says otherwise. The larger run is the ignored test `larger`.

| Size | States, with 2 changes | With 3 changes |
|---|---|---|
| A thin actor, one account to a page | 708,844 | 47,511,657 |
| Amounts near 2^63 | 218,310 | 15,648,060 |
| The automatic rule (two commands by hand in the smaller) | 1,265,185 | 112,884,320 |
| Combined reads, without holds | 334,828 | 4,592,023 |
| Combined reads with holds, near 2^63, two commands | 703,294 | not run |
| A split whose second asset is handed out by a timer | 618,748 | not run |
| A recall that ends, one command | not run | 1,418,799 |

The suite's part, which includes the last row, takes about 15 s on two cores. The larger run took 27 minutes of CPU time. No rule was broken at any size.

In the kernel, on `612b4e77`, the first five rows have 1,335,972, 454,688, 9,179,472, 1,161,712 and 2,522,202 states with two changes, and the last has 2,597,000. No rule is broken.
`larger` [has not been finished](bugs/k110-wide-model-checks-not-run.md) since the move.

## Knowing that it can fail

The suite plants ten mistakes in the rows and messages, and requires the expected rule to break for each. Among them are a branch
that forgets a recall, an answer that overtakes other messages, accounts that are merged twice, and a read that takes the home first.

Six changes to the library's own source were also tried, once. Five were found. The sixth let the home refuse while a branch's
accounts were moving, and was found only after a size was added in which a branch opens with room and closes in two pages.

One wrong guess: a closed branch that ignores a recall does no harm here, since the merge that closed it also ends the wait.

## What it leaves out

- More than two branches, two assets or three changes.
- The kernel's `parts`, whose few steps the model repeats. The kernel's tests
  (`escrow.rs`, `trades.rs`, `outages.rs`, `placement.rs`) run the real Rust guest on several kernels.
- Fairness. With finitely many changes nothing starves, so the model cannot show that a recalled asset stays at the home for long enough.
- Limits. Changes that wait at the home for a branch that is down are not counted or refused, and a branch whose home is down
  is stopped only when it is parked.
