# Code without an escrow destroyed a split actor

Reproduction: `rollback-destroys-split-actor`

Found by an independent tester of the operator's tools.

## How it showed

A new version added `split`, and a concert with 1,000 seats was split. After a rollback the old code destroyed it. After a roll forward its successor was given 10 seats, and the old branches confirmed 200.

## Cause

Only the escrow library checked that an actor is whole and [has no hold](destroy-with-open-hold.md), and only it [parts the successor from the former branches](lost-destroy-revives-a-timer.md).
Code without that library removed the status with all other rows. A task from before an upgrade could do the same.

## Fix

The kernel fails a `destroy` by code without an escrow if the actor has ever split or has an open hold (`State::check_destroy`). So it serves both languages.

A merged actor is refused too, since its former branches may have timers. To let the kernel end it as the library does was considered and left: the kernel would need its own copy of that protocol, and of the status's format.

## Test

`kernel/added_splits`: `code_without_an_escrow_does_not_destroy_an_actor_that_has_split_or_has_a_hold` and `nor_does_a_task_from_before_the_upgrade`. Both were seen to fail without the fix.
`but_it_destroys_one_that_has_always_been_whole` demands that no more is refused.

## Cost

Only a version with `split` can destroy an actor that has ever split, or a later one of the same name. Results changed, within format 5.

## Independent check

An independent tester ran the reproduction again with real nodes, and it no longer showed. The fix held in every variation that was tried.
