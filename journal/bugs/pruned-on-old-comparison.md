# Replicas deleted a segment on a comparison that was long past

Reproduction: `pruned-on-old-comparison`

Found by the review of `72f2b53`.

## How it showed

A segment rotted in the shared store while three replicas had it intact. They all deleted it later, and logged nothing.

## Cause

A courier compared a segment when it was sent, and remembered that for good.

## Fix

A courier remembers no comparison. At the end of each round it reads back the segments that are due to be deleted, and the archive may delete only those.
A damaged copy stops all pruning and is reported, while later history is still sent. A copy that is missing is sent again.

## Test

`a_segment_that_rots_in_the_store_after_it_was_compared_is_not_pruned` and `a_segment_that_the_store_loses_is_sent_again_before_it_is_pruned`.
Both failed with the second reading taken out.

## Cost

Each replica reads each segment from the store twice.

## Independent check

An erasure still deleted segments without reading them back: see [erased-on-old-comparison](erased-on-old-comparison.md). A pause between the reading and the deletion was judged
to need no fix: a copy that rots in that pause is lost just like one that rots after it, and nothing can join a read of the store to a deletion on the disk. A segment that was
found damaged on the disk was still deleted on the word of `stored`. It now [moves to `given-up/`](unread-segment-erased.md#the-rest-of-it).
