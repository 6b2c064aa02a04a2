# A segment that was lost before it was sent keeps later history from the shared store

Reproduction: none but the test. It is what is left of [courier-stops-silently](courier-stops-silently.md).

## How it showed

Every replica lost a segment before any had sent it. The store got nothing later, and the disks pruned nothing.

## Cause

A courier sends segments in order, and `stored` promises every batch up to it.

## Fix

After a minute the wait is logged and counted like any outage, with the batch that is missing.

## Test

`a_gap_that_holds_up_archiving_is_reported` failed without that. `history_after_a_segment_that_was_lost_before_it_was_sent_is_stored` is expected to fail.

## Cost

None.

## Still open

No fix was built. To send later segments would be easy, but an export goes back from the store's furthest end and fails at a gap. Today the store still gives a history that can be restored,
up to the gap, and that would be lost. So exports must first learn to end before a gap, and `stored` to have one.
