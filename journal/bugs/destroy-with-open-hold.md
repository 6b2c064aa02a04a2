# An actor that was destroyed with a hold open let its successor overspend

Reproduction: `destroy-with-open-hold`

Found by the review of `72f2b53`.

## How it showed

A shop held 1,000, was destroyed, and was opened again with 10. When the old hold was released, the shop sold 1,010.

## Cause

`destroy` removed the accounts in which the hold had set its amounts aside. To end the hold then freed what the new accounts had never set aside.

## Fix

`destroy` fails while a hold is open (`escrow/ending.rs` and `ending.ts`). A whole actor's count of holds is exact, also for those that were taken at a branch.

## Test

`kernel/shops::an_actor_is_not_destroyed_while_a_hold_is_open_wherever_that_was_taken`, in both languages. It fails with the Rust SDK as it was.

## Cost

An actor with a hold that a stalled task has left open cannot be destroyed until that incident is closed.

## Independent check

The reproduction no longer shows the bug, and the test fails with the Rust SDK as it was. A recovery used to forget holds, and so let a `destroy` through. It now counts them again:
see [vouch-settles-unpaid](vouch-settles-unpaid.md).
