# An old cluster that came back with its store was never told to stop

**Fixed.** Found by an independent check of [an earlier fix](k6-old-cluster-runs-on.md).

## How it showed

A site failed with its nodes and its bucket, and was restored elsewhere. When it returned, both clusters sold the same shares.

## Cause

The founders tried once to write `superseded`, and only logged the failure.

## Fix

The new cluster's map names the old cluster and its store. The control kernel's nodes try every second until the file is there, after restarts too.

## Test

`a_store_that_was_away_during_the_restore_is_fenced_when_it_returns`.

## Cost

Up to five nodes keep asking for a store that is gone for good. Old nodes that return in the same second as their store can serve until the file is written.
