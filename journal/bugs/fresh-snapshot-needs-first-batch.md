# A fresh snapshot could not be read while the store was away

**Fixed.** Found by an independent check of feeds and closes.

## How it showed

A read at a close of a second ago got 503, since batch 1 could not be read.

## Cause

A live history listed every segment back to the first before it replayed anything.

## Fix

Batches that nobody lists count as one segment that cannot be read. Only what needs them fails, and no search takes them for absent.

## Test

`an_outage_of_the_store_fails_only_the_reads_of_what_was_pruned`.

## Cost

None.
