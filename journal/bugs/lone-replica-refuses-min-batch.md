# When a kernel loses its majority, the replica that is left refuses `?min_batch=N` with 503, although it has long released batch N

**Fixed.** Found by an independent check of the core.

## How it showed

With two of three nodes dead, the third refused `?min_batch=10` at batch 171, unless it had been an idle follower.

## Cause

A former leader did not count as serving. A busy replica had run batches that could no longer be released, and a view runs on the last batch.

## Fix

A replica that has long had no leader answers as of its last released batch. If it has run further, it loads its kernel again and stops there, until there is a leader.

## Test

`a_replica_that_is_left_alone_answers_as_of_its_last_released_batch`.

## Cost

The first such read waits for a reload, and the next election may too. A replica that has restarted still answers nothing until it has heard its peers, since its disk may be old.
