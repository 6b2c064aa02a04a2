# A segment that was lost before it was sent keeps later history from the shared store

Reproduction: none but the test. It is what is left of [courier-stops-silently](courier-stops-silently.md).

## How it showed

Every replica lost a segment before any had sent it. The store got nothing later, and the disks pruned nothing.

## Cause

A courier sends segments in order, and `stored` promises every batch up to it.

## Fix

After a minute the wait is logged and counted like any outage, with the batch that is missing. From then on the leader sends the segments that are held up to `held-up/` in the
store, so that they outlast the disks. They do not count as stored, and no export looks there.

## Test

`a_gap_that_holds_up_archiving_is_reported` failed without the report, and `the_segments_that_a_gap_holds_up_outlast_the_disks_and_no_export_meets_them` without the copies. `history_after_a_segment_that_was_lost_before_it_was_sent_is_stored` is expected to fail.

## Cost

The shared store has a new folder, which nothing empties. If the gap is filled later, those segments are there twice.

## Still open

The disks still prune nothing, and no command reads `held-up/`. To send later segments to the history would be easy, but an export goes back from the store's furthest end and fails at a gap. Today the store still gives a history that can be restored,
up to the gap, and that would be lost. So exports must first learn to end before a gap, without hiding a segment that the store has lost, and `stored` to have one.
