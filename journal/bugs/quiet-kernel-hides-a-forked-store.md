# After a forced recovery, a quiet kernel did not report the lost batches in the shared store

**Fixed.** An independent check of the operator's tools gave the lead.

## How it showed

Nodes logged no file in the way until the next checkpoint. So the operator passed over that step, and the store kept the past that was given up.

## Cause

Only a new segment was compared with the store's.

## Fix

An uploader compares its first tail too. It marks the store as current only once that agrees.

## Test

`a_past_that_was_given_up_is_reported_before_the_next_checkpoint`.

## Cost

One more listing when a replica begins to serve.
