# Segments of a past that was given up were deleted

Reproduction: `given-up-history-deleted`

Found by the review of `72f2b53`.

## How it showed

After a vouch, a replica went on from an older checkpoint, and deleted each later segment on its disk as it wrote a new one in that place. They were the
only record of confirmed requests.

## Cause

Only segments from peers made way by moving their rivals to `given-up/`. A replica's own segments deleted those that overlapped them, and overwrote one with
the same batches' numbers. Erasing a replica also emptied `given-up/`.

## Fix

Both kinds of segment now set their rivals aside in the same way, damaged ones included, and nothing deletes from `given-up/`.

## Test

`a_replica_that_goes_on_from_its_own_checkpoint_keeps_its_given_up_segments`, which failed without the fix.

## Cost

`given-up/` takes room until an operator removes it.

## Independent check

Every deletion of a segment in the archive was read. The one fault found is [erased-on-old-comparison](erased-on-old-comparison.md).
