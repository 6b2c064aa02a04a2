# A follower that lagged could mark the shared store as up to date

**Fixed.** An independent check of [an earlier fix](stale-store-exports-as-whole.md) found it by reading.

## How it showed

If its leader could not upload, an export from the store would pass though it lacked up to 64 confirmed batches.

## Cause

The follower found all of its own batches in the store, and had a leader.

## Fix

It must also have released all that its leader had committed a second before.

## Test

`a_follower_that_stays_one_batch_behind_answers_but_is_not_level`.

## Cost

None.
