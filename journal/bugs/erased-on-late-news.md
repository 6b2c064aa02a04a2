# An erasure deleted a segment that the shared store had lost, if its replica was behind

Reproduction: none but the test. It is a sibling of [erased-on-old-comparison](erased-on-old-comparison.md).

Who found it is not recorded.

## How it showed

The leader had sent five segments, and the store lost one. A follower whose courier had not looked yet was erased, and kept nothing. Its successor would not have fetched that segment, since the leader counts it as stored.

## Cause

An erasure read back only what its own replica counted as stored.

## Fix

It reads back every segment up to the last that the store lists.

## Test

`a_replica_that_has_not_heard_how_much_is_stored_keeps_what_the_store_has_lost_when_it_is_erased`, which failed without the fix.

## Cost

An erasure lists the store once. If the store is out of reach, it goes by its own count as before.

## Independent check

It was read. An erasure that cannot list its history, or has no room to set a segment aside, deletes none. No fault was found.
