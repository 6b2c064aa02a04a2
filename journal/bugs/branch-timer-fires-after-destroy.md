# A timer at a former branch fired after its actor was destroyed

Reproduction: `branch-timer-fires-after-destroy`

Who found it is not recorded.

## How it showed

A handler set a timer at a branch. The actor merged and was destroyed while that branch's kernel was cut off. The timer's handler still ran there. It could change no amount, but could send messages and publish events.

## Cause

Only the home knows at once that the actor is gone, and the timer ran without asking it.

## Fix

A timer that falls due at a closed branch is passed to the home, and runs there (`kernel/src/escrow/branch_timers.rs`). An open branch needs no such care, since an actor cannot be destroyed while it has one.

The home drops the timer if former branches have yet to say that they have heard of a `destroy`. The timer travels in the same lane as that answer, so one of the old actor always comes first.
A branch that a later merge has closed must have heard, so its timers run even while another kernel is silent. Before, such a timer's change failed as if the actor had been destroyed.

The fix is in the kernel, so it serves both languages.

## Test

`kernel/shops`, in both languages: `a_timer_at_a_branch_that_is_cut_off_does_not_fire_after_its_actor_was_destroyed`, which was expected to fail until now, and
`a_successors_timer_at_a_former_branch_fires_though_another_kernel_has_not_heard_of_the_destroy`. Both were seen to fail without the fix.

## Cost

Such a timer takes one more message, and waits while the home's kernel is down. Messages, stored and between kernels, have the new manner `BranchTimer`.

## Independent check

It held without a loss of batches, but [not with one](lost-destroy-revives-a-timer.md). That is fixed.
