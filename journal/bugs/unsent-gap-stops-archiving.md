# A segment that was lost before it was sent kept later history from the shared store

Reproduction: none but the tests. It is what was left of [courier-stops-silently](courier-stops-silently.md).

Who found it is not recorded.

## How it showed

Every replica lost a segment before any had sent it. The store got nothing later, and the disks pruned nothing.

## Cause

A courier sends segments in order, and all that a replica knew of the store was one batch up to which it has everything.

## Fix

After a minute the wait is logged and counted like any outage, and later segments are sent to their usual places, compared and pruned (`storage/src/uploader/beyond.rs`). A replica notes what it has
pruned as stretches, each with the digest before it. So a rebuilt replica does not ask for them, hashes are still read from them, and a segment that turns up for the gap is taken only if it joins.
`stored` and `history` stay before the gap, so replicas go on asking and former members keep their data. To let `stored` pass the gap would have been simpler, but gives up both.

A segment before a gap is sent only if it is of the present era, or joins such a stretch. An export from the store ends before the first gap, says so, and fails as a short one.
A first fix copied the later segments to a folder `held-up/`, which no command read. That is gone.

## Test

`history_after_a_segment_that_was_lost_before_it_was_sent_is_stored` was expected to fail, and now passes with more demands. Four more in `archive/unsent_gaps.rs` have a rebuilt replica, a gap that
is filled, other pasts and a store that loses a file. `an_export_ends_before_a_gap_in_the_store_and_goes_on_once_that_is_filled` is among the audit's tests.

## Cost

The file `stored` and the archives' message `Stored` have changed, and with them the format and the protocol. An export from a store that has lost a segment used to write no index, and now writes a short export.
No export can reach past a gap, since nothing could replay it.

## Independent check

It was read, and nothing was run beyond its tests. A segment is deleted only in the round in which the store's copy was read back, beyond a gap too. Eras are numbered by the clock, so a second vouch does not
give one era two pasts. Only an export reads the store as an origin, and it fails at a gap. An audit of that short export passes, as it does for any other: it is a true beginning of the history. No fault was found.
