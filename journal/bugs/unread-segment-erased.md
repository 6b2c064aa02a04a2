# A segment that once failed to be read was erased with its replica

Reproduction: none but the test. It came with the fix of [bad-sector-crash-loop](bad-sector-crash-loop.md).

Found by an independent check of [bad-sector-crash-loop](bad-sector-crash-loop.md).

## How it showed

A lone replica had one read error on a segment that no shared store held. The error passed, the replica was erased, and the whole segment went with it.
That is what a move of that replica ends with. The test gives the order itself, and no move was run.

## Cause

Such a segment leaves the archive's list, so peers are told that it is not here. The erasure took for granted that they had fetched all that was not stored.

## Fix

An erasure first moves to `given-up/` each segment that is not on that list, if it is whole or still cannot be read.

## Test

`given_up::an_erasure_keeps_a_segment_that_was_withheld_for_a_read_error` failed without the fix.

## Cost

None.

## The rest of it

The first fix left two things, and both were then reproduced. The segment was not offered again until a restart, and a restart just before the erasure put it back on the
list, so that it was deleted. The same reading named three siblings, and two more turned up. All were reproduced.

| What happened | What happens now |
|---|---|
| An unreadable segment was never tried again | It gets a second name in `given-up/` at once, is tried every few seconds, also after a restart, and goes back into the history when it is whole and joins it |
| A landmark was deleted for a read error | It stays |
| A manifest or a piece that could not be read at a start was not tried again, so a lone replica with a gap never loaded | A load tries its own checkpoint again every ten seconds |
| A damaged segment that counted as stored was deleted, though the store may have lost it | It moves to `given-up/` |
| An erasure on a full disk deleted the segments that it had no room to set aside | It frees the checkpoints first, and without room leaves the history for the next start |
| An erasure that could not read `stored` checked no segment against the store | It checks all of them |

A real move does not reach the erasure while the gap lasts: the former member is not dismissed until the new ones' histories are whole. It stayed for good, and now hands the segment on and leaves.

The tests are those in `archive/read_errors.rs`, and the story `gaps::a_lone_replica_that_moves_during_a_read_error_hands_that_segment_on_afterwards`. Each failed with the fix taken out.
The cost is that `given-up/` keeps a name for each segment that a read error has struck, unless that error passes while the segment is still missing.

## Independent check

Read, and not run beyond its tests: the second name, the retries and the erasure, with a full disk and with a restart between any two steps. No way to delete a segment that had been withheld was found.
