# A segment that once failed to be read was erased with its replica

Reproduction: none but the test. It came with the fix of [bad-sector-crash-loop](bad-sector-crash-loop.md).

## How it showed

A lone replica had one read error on a segment that no shared store held. The error passed, the replica was erased, and the whole segment went with it.
That is what a move of that replica ends with. The test gives the order itself, and no move was run.

## Cause

Such a segment leaves the archive's list, so peers are told that it is not here. The erasure took for granted that they had fetched all that was not stored.

## Fix

An erasure first moves to `given-up/` each segment that is not on that list, if it is whole or still cannot be read.

## Test

`given_up::an_erasure_keeps_a_segment_that_was_withheld_for_a_read_error` failed without the fix. Nobody else has tried to break this fix.

## Cost

None.

## Still open

These were read, and not reproduced. The segment is not offered again until the node restarts, so the move leaves a gap that an operator must fill from `given-up/`.
A restart just before the erasure puts it back on the list, and it is then erased even if no peer has fetched it since.
