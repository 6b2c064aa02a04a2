# A firm that could be read whole could not be read once it had split

Reproduction: `balance-out-of-fuel`

Found by the review of `72f2b53`.

## How it showed

A firm with 35,000 symbols split by itself on 64 kernels. Its `balance` then failed with `out_of_fuel` for as long as it stayed busy.

## Cause

Rust's sum walked the home's whole list once for every branch. Beyond that, nothing made a view that fits a whole actor fit a split one:

- The view had the same fuel for more work, in both languages.
- A branch could come to own so many assets that its result passed 1 MiB, or all results together 14 MiB.

## Fix

- Rust finds each amount's sum in a hash table (`escrow/sums.rs`), as TypeScript did already. Both hold only one branch's result at a time.
  A first attempt merged the lists in pairs. It had fuel enough, but ran out of memory.
- A branch counts the bytes of the amounts that it owns. It leaves a change to the home if that would take it beyond its part of what a read can carry (`escrow/branch.rs` and `branch.ts`).
  This bounds both the results and the work of adding them.
- The view of a branch, and a view that is given the branches' results, have four times the usual fuel (`SPLIT_VIEW_FUEL`). That pays for the bounded extra work and for the home's larger rows.

To have the kernel add up the parts was considered. It would have moved a piece of the protocol out of the code that the model checks, and the results would still have needed a bound.

## Test

`kernel/wide_shops`, in both languages. Two tests fill an actor until its view has hardly any fuel left, and read it after a split: with real changes at a branch, and with 64 branches that each own the most
they may. The third gives a branch more names than a result can hold. All three were seen to fail without the fix, in Rust.

## Cost

A view of a split actor can keep its kernel for about 400 ms, instead of 100. Changes to assets beyond a branch's part go to the home: beyond 2,000 assets on 256 kernels in Rust, and 150 on 64 kernels
in TypeScript. A branch's status has `owned_bytes`.

## Independent check

Rows of assets that nobody owns were not bounded. They made an actor unreadable [for good](recalls-outlast-their-split.md), and [while it was split](split-view-out-of-fuel.md). Nor was [a recount](recount-too-large.md) bounded,
and [an upgrade to TypeScript](typescript-cannot-read-rusts-split.md) broke the bound. All four are fixed, and the last fix has the kernel add up the parts after all. The test of a branch's bound was seen to fail in TypeScript too.
