# A hold that the home had granted, and that no crank recorded, could never be ended

Reproduction: none with real nodes. The tests below show it.

Found by an independent check of [hold-open-for-ever](hold-open-for-ever.md).

## How it showed

No batch was lost. A handler at a branch asked the home for a hold, and then one of three things happened: it failed while it waited for something else, it
ended without waiting, or the crank that heard the yes failed after an earlier crank had given the actor an undo. The amount stayed set aside, no incident
had the hold, and the actor could not be destroyed.

## Cause

The hold's row, and the call that takes the hold back, were both made by the crank that heard the yes. The kernel also withholds that call if an earlier undo
may be for the same change, though no undo of an app can end a hold.

## Fix

In both SDKs a branch attaches the release to its request, so it is sent only if the home has granted the hold. The kernel drops it when a crank that has heard
the yes is committed, with the row (`kernel/src/crank/undo.rs`). A task that ends before that stays until the hold is released, and is listed as stalled.

## Test

`kernel/shops::a_hold_is_released_if_its_handler_fails_while_the_home_decides`, `…if_its_handler_ends_without_waiting_for_it` and
`…if_the_crank_that_hears_of_it_fails_whatever_undo_came_before`, in both languages. All three fail with the Rust SDK as it was.

## Cost

A task that asks the home for a hold carries one more undo while it waits, and an incident may show it. That was not timed. No format changed, but fuel and hashes did.

## Independent check

A handler at a branch asked for a hold, and then failed or ended, before or after the home's yes. The home's kernel or the branch's lost its last batches at each of eight points. In all 96 cases every seat
was free once the incidents were closed. Only Rust was tried. `kernel/lost_tasks::no_hold_is_left_whenever_a_loss_meets_a_handler_that_regrets_it` keeps 36 of them.
