# In Rust, a deposit that failed could have an undo sent for a change that was never made

Reproduction: none but its test. It was found in an independent check of [failed-deposit-stalls](failed-deposit-stalls.md).

## How it showed

A handler at a split shop's home took 200 seats and registered their undo. It tried a deposit, which failed, and then registered the undo of 200 more before it asked for those. That change had to wait for rights,
and the crank that made it failed. Both undos were sent, and a shop of 597 seats had 797.

## Cause

The kernel holds back an undo that comes ahead of its change, and knows it by there being no write since the last undo. It counted writes that are only bookkeeping, such as those that a failed deposit makes and takes back.

## Fix

Only writes that are effects are counted (`Bookkeeping::effects_among`). That covers the escrow's other bookkeeping too. Nor does the first, unchanged write of a root value pass for a change any longer.

## Test

`typescript::a_deposit_that_has_failed_is_not_taken_for_the_change_that_an_undo_is_for`, in both languages. It was seen to fail without the fix.

## Cost

Such a request ends as it would without the deposit, which is a change of results. No format has changed.

## Independent check

By reading, the change can only put more undos in doubt, and only in a crank that the escrow ends. A task that fails in doubt is `stalled` and lists them, so none is left out of a `failed`.
`bad_input::interludes` now makes the asks that both SDKs make, in six orders. Those whose undos follow real changes still fail cleanly with every undo sent. It was seen to fail without the line for the root value.
