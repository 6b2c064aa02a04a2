# If only the leader had lost the shared store, the backup stood still

Reproduction: `leader-without-store`, with real nodes.

Found by an independent tester of the operator's tools.

## How it showed

The store was unmounted at the leader alone. 30 requests were confirmed, and 45 s passed. An export from the store then had one of 31 requests, and passed.

## Cause

Followers stepped in for segments, but never for the tail. On a quiet kernel the next segment may be days away.

## Fix

A follower offers its tail every 15 s. As ever, a tail replaces only one that ends earlier.

## Test

`shared::a_follower_sends_those_batches_if_the_leader_does_not`.
Each of these tests was seen to fail without the fix.

## Cost

Each follower of a busy kernel reads the store's tail every 15 s, and may write it. That of a quiet one reads it every 45 s.

## Independent check

An independent tester ran the reproduction again with real nodes, and it no longer showed. The fix was only read besides.
