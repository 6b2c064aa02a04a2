# A kernel whose history has a gap never cuts its log

Reproduction: `gap-never-cuts-log`

## How it showed

Once a segment was lost on every replica, the log grew in memory and on the disk by all input.

## Cause

A log is cut only as far as a majority's histories are whole, counted from the first batch.

## Still open

No fix was written. The same count decides which learner may vote and whom a replica fetches from, and the simulator's judge demands it of every cut. So it cannot simply skip the gap.
A second count is needed, of the batches after the last gap that each replica holds, with a judge and a fault to match. Cutting by a replica's own history alone would be simpler, but could leave a batch on one disk.
