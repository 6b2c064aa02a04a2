# A damaged replica gave the hashes of a past that was given up, or replayed it

**Fixed.** Found by a review of the storage, by reading.

## How it showed

K34. A replica that was left out of a forced recovery fetched a checkpoint, and its last old segment was damaged. It then gave the hashes of the old segments before that one. A lone replica without a manifest replayed all the segments that it had.

## Cause

Readers follow names, and a damaged file kept its name though it could not be compared with its new neighbour. The replay took the newest segment for history.

## Fix

A damaged segment is set aside before anything is written beside it. Without a manifest, a replica replays only as far as its log needs, and the log says what came after.

## Test

`a_damaged_segment_joins_no_given_up_one_to_the_history` and `a_lone_replica_without_a_manifest_replays_no_further_than_its_log_needs`.

## Cost

None.
