# Large checkpoints kept the scrub from the history

Reproduction: `scrub-starved-by-checkpoints`

Found by [the check of the promises](../checking-the-promises.md).

## How it showed

In [a check of the promises](../checking-the-promises.md) on `de1bd30`, the rule `damage` failed in two clusters. A segment with a flipped bit was not restored in two minutes, though
its kernel's history had only about 2 MB. A third took 69 s. Nothing wrong was served, but a second copy could rot meanwhile.

## Cause

The scrub took turns by files and paid by bytes: one segment, one piece of the checkpoint, and three files of landmarks. A segment had about 12 KB there, and a piece about 120 KB.
So the history got a few percent of the pace, and the checkpoint was read again and again. It showed in the first run after kernels had begun to keep their recent parcels in checkpoints.

## Fix

Each kind has its own share of the bytes (`storage/src/archive/mending.rs`): half for the history, and a quarter each for the checkpoint and the landmarks. The whole pace is as it was.

## Test

`archive/scrub::large_checkpoints_do_not_keep_the_scrub_from_the_history` counts ticks. Without the fix it took 163, where 21 are allowed. The check's rule and its two minutes are unchanged.

## Cost

A share that its kind does not use is not lent to another. So a large checkpoint is read at 64 KiB a second, where it had up to all of the 256. No format changed.

## Independent check

By reading, no kind of file can use up another's share, and one that is missing or unreadable ends no pass. A history that grew fast
[outran it](history-outruns-scrub.md). One deletion relied on the scrub's having come by: see [shrink-erases-last-copy](shrink-erases-last-copy.md).
