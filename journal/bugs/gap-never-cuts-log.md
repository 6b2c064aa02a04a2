# A kernel whose history has a gap never cuts its log

Reproduction: `gap-never-cuts-log`

Found by the review of `72f2b53`.

## How it showed

Once a segment was lost on every replica, the log grew in memory and on the disk by all input.

## Cause

A log is cut only as far as a majority's histories are whole, counted from the first batch.

## Fix

Each replica testifies to a second count: how far its history is whole apart from gaps that every peer has denied having. The log is cut by a majority of that count.
A learner must reach both counts before it votes, since the log no longer holds what came after the gap. A former member is still dismissed by the first count alone, so it keeps its data.
To cut by a replica's own history would have been simpler, but could leave a batch on one disk.

By reading, that was not enough for a kernel that had ever moved. A gap made its replicas ask the former members again, and one that was gone never denied having the segment. Former
members are now asked until the log has been cut beyond the change or 30 s have passed, and after that only while they are alive and wait to be dismissed.

## Test

The stories in `sim/src/stories/gaps.rs`, which failed with the fix taken out. Once a story has taken a segment from every replica, the judge holds each cut to the files that a majority has beyond that gap.
The seeds do not have that fault.

## Cost

A testimony has one more number, which changes the protocol. If the lost segment's batches were still in the log, they used to stay there, though nothing could put them back into the history. Now they are cut.

## Independent check

The reproduction no longer shows it (run). With a dead member the fix stopped healing, and did not always cut the log: see [gap-stops-healing](gap-stops-healing.md).
By reading, a member that is down, demoted or a learner is asked like any other, and its silence is no denial. No way was found to erase a former member while there is a gap.
