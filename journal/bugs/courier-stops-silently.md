# Nodes stopped archiving in silence when the store had lost a segment

Reproduction: `courier-stops-silently`

Found by the review of `72f2b53`.

## How it showed

The shared store lacked an early segment that the nodes had pruned. After their next restart they archived nothing more, and logged nothing.

## Cause

A courier that found a gap in the store waited for it to be filled, as is right while a peer has yet to send that segment.

## Fix

A gap below what the disk knows to have been stored is an error, which names the missing batch and is logged and counted like any outage.

## Test

`a_store_that_has_lost_what_was_pruned_is_reported`, which failed with the fix taken out.

## Cost

None.

## Independent check

The reproduction no longer shows it (run). By reading, the silence is gone wherever the disk knows that the store once had the segment.

## The rest of it

Archiving no longer waits. The courier passes over batches that the store once had and this disk has pruned, and goes on sending, comparing and pruning from its own oldest segment. It
reports the loss at every round until the segment is put back. `later_history_is_stored_and_pruned_while_the_store_lacks_an_old_segment` failed without that.
A segment that was lost before it was ever sent is another matter: see [unsent-gap-stops-archiving](unsent-gap-stops-archiving.md).

A second reader went through that change. A segment is still deleted only in the round in which its copy in the store was compared, so passing over a gap deletes nothing more.
