# A cancel that was open at a recovery's cut never got its notice

Reproduction: `simulate --transfers --seed 11` at 24a5f028.

Found by the simulator, once new timings put a cut inside a cancel.

## How it showed

After a recovery the judge said that a kernel "never decides on" an attempt. That looked like a request that hangs, but no request waited. The attempt was an order to cancel, from before the cut.

## Cause

Every input gets one notice. Since [a cancel's effects are steps of the redo](../redo-by-steps.md), the kernel forgets the cancels that are under way at the cut, and drops the orders that are still queued. Both were done in silence.

## Fix

Both are refused as `unavailable`, as a request that was queued at the cut is. What the cancel does in the redo is unchanged, and a repeat of the order tells how it ended.

## Tests

`kernel/cancels::a_cancel_that_is_queued_or_under_way_at_a_recoverys_cut_gets_its_notice`, and the simulator's `workflows_transfers_and_random_transactions_are_whole_after_a_recovery`.

## Cost

None.
