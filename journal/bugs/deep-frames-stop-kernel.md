# A recursion overflowed the native stack, and every replica halted

Reproduction: `deep-frames-stop-kernel`

Found by the review of `72f2b53`.

## How it showed

One call of a crafted module halted every replica. It was in the log, so neither a restart nor a repair helped.

## Cause

A frame's weight counted locals and instructions. But wherever branches meet, the compiler makes a new value for each local that may differ, and each can take a place in the frame. No instruction shows those.

## Fix

The sandbox counts, for each place where branches meet, the locals that are set within that block or loop (`sandbox/src/joins.rs`). No other local can differ there. If a function has more such
values than instructions, they give its weight. The largest functions of QuickJS have about a third as many, so their weights are as before.

The bound is still an argument about the compiler, and not a proof.

## Test

`sandbox`, `traps::recursion_meets_our_limit_first_where_branches_meet_with_many_values`. Without the fix it ends in a fault.

The reproduction builds its module by hand, and needs the new [mark of the guest ABI](old-format-not-refused.md), or it is refused for that alone. With the mark, the module is deployed, and its call fails with "recursed too deeply".

## Cost

The depth at which such a function traps has changed, which is a change of results.

## Independent check

The reproduction, which differs from the original by the mark alone, no longer shows it. Eleven more recursive modules all met our limit first. Six had 1,000 locals live through up to 95 loops that set none of them, in a row, skipped or nested.
Five had a wide computation that the optimiser repeats in up to 300 branches.
