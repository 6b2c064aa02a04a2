# A feed from its very first event got 410 on a new cluster

Found by [an independent check](../checking-closes-and-feeds.md). It is fixed.

## How it shows

A minute or so after a cluster was founded, `?after=0` got `cursor_expired`: "events from before 1970-01-01T00:00:00.000Z are now only in the history".

## Cause

A kernel's first batch has the time 0, and is written as a run of its own, since it begins an era. The first round of expiry found that run older than 30 days.

## Fix

A run that has neither a time nor an event does not expire by itself.

## Test

The index's `a_feed_does_not_expire_for_a_first_batch_that_has_no_time`.
