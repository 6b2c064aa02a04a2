# A timer that a closed branch had set changed a successor

Reproduction: `kernel/lost_timers::a_timer_that_was_set_at_a_closed_branch_goes_with_its_actor_and_with_no_other`

Found by an independent check of [lost-destroy-revives-a-timer](lost-destroy-revives-a-timer.md).

## How it showed

A handler slept at a branch through a merge, and then set a timer to add 2 seats. The shop was destroyed and opened anew with 10. The branch's kernel lost that news, and the new shop had 12.

## Cause

A timer [names its split](lost-destroy-revives-a-timer.md), but a closed branch had forgotten its own. Only a count of confirmations stood in for it, and a recovery resets that.

The opposite could happen too. A branch that had lost its merge took calls for the successor, and their timers named the old actor's split, so they were dropped.

## Fix

A branch keeps the number of its last split, recovery or `destroy` in a row that outlives it. So every timer names one, and so does every change that a branch passes to the home.
A `destroy` takes a number of its own, which comes after all of the old actor's. That replaces the count of confirmations.

On a kernel that has lost batches, `nearest` gives the home instead of a branch that is to recover. Such a branch passed every change to the home anyway.

## Test

That test, and for the opposite case `a_timer_that_is_set_for_a_successor_fires_though_the_kernel_has_lost_the_merge`. Both run in both languages, and each was seen to fail without its fix, in Rust.

## Cost

Each former branch keeps a row in the new map `escrow_heard`. The escrow's message `cleared` and the status's `uncleared` are gone, `change` has `split`, and `destroyed` has `ended`.

## Independent check

By reading, every timer of a branch names a split, in both languages alike. But a module that was built before this fix [was not refused](old-split-app-runs-wrongly.md), and had lost the older protection too. That is fixed.
