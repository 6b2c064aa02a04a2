# A replica that was erased deleted segments which it had not read back

Reproduction: none but the test. It is a sibling of `pruned-on-old-comparison`.

Found by an independent check of [pruned-on-old-comparison](pruned-on-old-comparison.md).

## How it showed

A segment rotted in the shared store while a replica still had it. The replica was erased, as when its kernel moves, and its intact copy was gone.

## Cause

A new replica does not fetch what counts as stored, and an erasure deleted every segment. So after a few moves no disk had the segment, and nobody had read it back.

## Fix

An erasure reads back each segment that counts as stored. It moves to `given-up/` those that are damaged or missing in the store, and all of them if the store is away.

## Test

`a_replica_that_is_erased_keeps_the_segments_that_it_cannot_read_back`.
It failed with the fix taken out.

## Cost

An erasure waits for the store, until its first failure. One during an outage leaves about `--local-batches` of history on the disk until an operator removes it.

## Independent check

The code was read, and no way was found to delete an intact segment that had not been read back. Nothing new was run.
