# An undo that stood before its change left an effect behind a `failed` at a split actor

Reproduction: `early-undo-at-split-actor`

Found by an independent tester of the core, with random handlers in which every effect had its undo.

## How it showed, and why

Each of these left nothing while its actor was whole.

| The handler | Split, it was `failed` with | Because |
|---|---|---|
| `hold; release; undo(x); apply(x)`, refused | the undo sent | The hold's writes passed for the change that the undo followed |
| `undo(x); apply(x); apply(y)`, refused and caught; then a call and its undo | the call left | The undo waited for a crank that had no changes, and was [taken for the call's](idle-undo-covers-next-call.md) |
| `join(read, { undo(x); apply(x) })` | the undo sent, beside the revert or after a refusal | The read's reply passed for the crank that makes the change |

## Fix

Where the kernel would have to guess, the task stalls (`kernel/src/crank/undo.rs`). In a task that has taken a hold, the undos of an interlude with changes are in doubt.
Undos that were in doubt cover changes, and never a call. And undos wait, in doubt, for as long as a wait on the task's own actor is open.

## What no fix can reach

An undo to the task's own actor is sent if its crank was committed, even if the change that it stands before was refused. That happens to a whole actor too, if the refusal comes in a join that goes on waiting.
It makes the same asks as the undo of a write that changed nothing, which must be sent without a stall. An undo that follows its change is safe.

## Test

`kernel/regrets`, in both languages: `nor_is_a_hold_that_was_released`, `an_undo_that_was_in_doubt_is_not_taken_for_a_later_call` and
`an_undo_waits_for_its_change_though_another_part_of_a_join_ends_first`. Each was seen to fail without the fix.

## Cost

`hold; commit; undo; apply` now stalls at a split actor if the last change waits and the crank that hears of it fails. No format has changed.
