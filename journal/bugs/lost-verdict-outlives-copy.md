# A segment still counted as lost after a copy had turned up

Reproduction: none but the tests. It came with the fix of [gap-never-cuts-log](gap-never-cuts-log.md).

Found by an independent check of [gap-stops-healing](gap-stops-healing.md).

## How it showed

A replica does not wait for a segment that all peers have denied having. It went on saying `serving` in three cases in which that was no longer true: a peer had supplied the segment
and there was no room for it; the replica had cut the segment again from its log, and then lost it again; and the same with the end of a gap that had come back.
Operators take `serving` as leave to replace the next disk, which in the first two cases had the only copy.

## Cause

The verdict was dropped only when a fetched segment that held the gap's first batch had been written.

## Fix

Any sight of a segment ends or shortens the verdicts that cover it, before anything is written.

## Test

The three in `archive/verdicts.rs`. Each failed without the fix.

## Cost

None.

## Independent check

It was read. A fetched segment, one that is read again, one that is cut and a stretch in the store all end a verdict. No fault was found.
