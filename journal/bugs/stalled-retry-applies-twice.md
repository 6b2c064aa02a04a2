# A retry ran again what had stalled midway

Reproduction: `stalled-retry-applies-twice`

Found by the review of `72f2b53`.

## How it showed

An undo refunded 100 and then stalled. `crank incidents retry` made that undo again, and the customer was refunded twice. A dead letter whose
retry had stalled could be retried again in the same way.

## Cause

The kernel listed an undo that had stalled with those that had failed and left nothing. After a repair it looked only for success.

## Fix

Only a call whose last run left no effect can be retried. An undo that stalls, at once or in a repair, is not among `failed_undos`. A dead letter
whose retry stalled refuses another, and stays listed until it is discarded. In each case the stalled handler has an incident of its own.

## Test

`remedies::an_undo_that_stalled_is_not_made_again` and `remedies::a_dead_letter_whose_retry_stalled_is_not_delivered_again`. Both failed without the fix.

## Cost

A kernel's results differ: an incident's `failed_undos` can be shorter.

## Independent check

The paths by which an undo or a letter can run again were read: a retry that stalls, two equal undos of which one failed, an operator's `call` that equals a failed undo,
and a repair whose reply never comes. None runs a half-done call again. The reproduction no longer shows the bug.
