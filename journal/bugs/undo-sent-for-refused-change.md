# A write to a field got the undo of a refused change sent

Reproduction: `undo-sent-for-refused-change`

Found by an independent tester of the core.

## How it showed

A handler in Rust counted an order in a field and registered that undo. It then registered the undo of taking 500 seats, and asked for those, of 100. A whole concert answered `failed` and had 100.
A split one, whose home had to recall rights first, answered `failed` and had 600.

## Cause

The kernel [holds back](undo-lost-at-branch.md) an undo that has followed no change. It pardoned one such undo whenever the root value was written, since TypeScript writes that at the end of a crank.
Rust writes it at once, so the pardon went to the undo of the change to come.

There were two siblings. A change after the last undo passed for covered, so `apply; undo; apply; apply` was `failed` with the second change left, if the third was refused.
And a message with an undo of its own passed for the change that a later undo was for.

## Fix

The pardon is gone. While its actor is split, TypeScript stores the fields before it registers an undo, so the kernel sees the same order in both languages.
In a crank that the escrow ends, changes and undos must take turns and end with an undo (`OwnUndos`). If they do not, and the next crank fails, none is sent and the task stalls.

To pardon only an undo that stands before the root's write was rejected. `undo(cancel); orders += 1; apply(..)` has that form, and its undo is for both changes.

An undo that follows a change is still taken to be for that change alone. `orders += 1; undo(cancel); apply(..)` makes the same asks as a handler whose undo is only for the field,
so the kernel cannot tell them apart. [The guide](../../docs/guide/splitting.md#holds) says so.

## Test

`kernel/regrets`, in both languages: `a_write_to_a_field_does_not_get_the_undo_of_a_refused_change_sent`, `a_field_whose_undo_follows_its_change_is_put_back_after_a_refusal` and
`a_change_after_the_last_undo_is_not_left_behind_a_failed`. Each was seen to fail without the fix. `bad_input::interludes` has more orders of asks.

## Cost

Results change, within format 5. If a split actor's handler fails just after the escrow has waited, it now stalls where a field's undo stood before its write, which in Rust includes one
inside the closure of `ctx.with`. It also stalls where a change, an event or a message follows the last undo. In TypeScript, each `ctx.undo` at a split home encodes the fields twice.
