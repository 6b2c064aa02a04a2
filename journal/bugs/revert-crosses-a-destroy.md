# A change that was taken back after a destroy gave the successor its amounts

Reproduction: `kernel/lost_destroys::a_change_that_is_taken_back_after_a_destroy_leaves_a_successor_alone`

Found by an independent check of [successor-inherits-lost-changes](successor-inherits-lost-changes.md).

## How it showed

A branch asked its home for 30 seats, and closed. The home sold them, merged, was destroyed, and opened anew with 10. Only then did the branch's handler hear the answer, and it failed.
The new shop had 40 seats. No batch was lost.

## Cause

The message `revert` takes back the change of a crank that has failed. It did not say which actor had made that change.

## Fix

It names the recovery under which the change was made, as the end of a hold does. The home takes nothing back if that is a destroyed actor's. It checks at each try, since a revert can wait.

## Test

That test, in both languages, for a sale and for a credit. It was seen to fail without the fix, in Rust.

## Cost

The escrow's message `revert` has `recovery`.

## Independent check

By reading, a revert names the recovery that the home has confirmed for its change, and both languages drop it by the same rule as the end of a hold, before any wait. Nothing was found.
