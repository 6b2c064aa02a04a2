# After a rollback, confirmed calls ran at a branch as if that were an actor

Reproduction: `rollback-runs-on-branch`

Found by an independent tester of the operator's tools.

## How it showed

A concert counted its seats in a field. Its next version added `split`, and booked through `nearest`. The concert was split, 20 orders were asleep, and the operator rolled back.
Their calls ran on the old code, at the branches, each with a new root value. 190 of 100 seats were confirmed, and the concert showed none sold, with no incident.

## Cause

Only the SDK of a type that splits knew that a branch has no fields. The kernel took any method with a fitting signature as [a stand-in](rollback-half-applies-trade.md), and gave a branch to any code that asked for the nearest part.

## Fix

Code without an escrow cannot stand in for code with one (`kernel/src/apps/route.rs`). That covers calls, timers, undos and retries, after a rollback or after a version that retires the escrow.
It holds at the home too, since an undo must reach the escrow in which its change was made.

`nearest` gives the home if the call would be written for code without an escrow. Should such code still be chosen for a branch, the delivery fails and says why (`resolve.rs`).
That is left for a task of another app that found the branch before the rollback, and for an operator's repair.

The fix is in the kernel, so it serves both languages.

## Test

`kernel/added_splits`: `what_was_written_for_an_escrow_reaches_it_after_a_rollback` and `for_code_without_an_escrow_the_nearest_part_is_the_home`. Both were seen to fail without the fix.
No test reaches the failure in `resolve.rs`.

## Cost

After such a rollback, a timer of the type that sets itself again stays on the new version, until a later one has `split`. A delivery to a branch looks up one more method. Results changed, within format 5.

## Independent check

An independent tester ran the reproduction again with real nodes, and it no longer showed. The fix held in every variation that was tried.
