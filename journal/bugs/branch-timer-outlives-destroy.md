# A timer that was set at a branch changed the actor's successor

Reproduction: `branch-timer-outlives-destroy`

Found by the review of `72f2b53`.

## How it showed

A handler set a timer at a branch. The concert merged, was destroyed, and was opened again with 10 seats. The timer then made them 12.

## Cause

`destroy` removed only the home's timers and rows. A former branch passes its changes to whoever has the home's name.

## Fix

To destroy an actor that has ever split tells the branch on every kernel to drop all that it has (`escrow/ending.rs` and `ending.ts`). A timer may fire before that message
comes, for instance on a kernel that is cut off. So until all have answered, a change that a branch passes to the home fails, and that timer becomes a dead letter.

What such a timer did apart from the escrow still happened. [A later fix](branch-timer-fires-after-destroy.md) ended that, and the dead letter with it.

## Test

`kernel/shops::a_timer_at_a_branch_outlives_a_merge_but_not_its_actor_even_if_its_kernel_is_cut_off`, in both languages. It fails with the Rust SDK as it was.

## Cost

Such a `destroy` sends a message to each kernel, and the actor's status stays as a row. The escrow has the new messages `destroyed` and `cleared`.

## Independent check

The reproduction no longer shows the bug, and the test fails with the Rust SDK as it was. The first fix had a second gap, which it admitted: the timer's change was taken if the
successor had split by then. The former branches that have yet to answer now have a count of their own (`uncleared` in the status), and the test has that case too.
