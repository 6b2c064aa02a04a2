# A replica gave up a confirmed batch that its own disk still had

Reproduction: none but its test. It came with an attempt to fix [two-flips-stop-two-voters](two-flips-stop-two-voters.md), and was found in an independent check of that.

## How it showed

Nodes 1 and 2 confirmed a call. Node 2 came back with an older disk, and node 1 restarted, so that it no longer knew of the commit. Two bits of the batch then flipped in node 1's memory, and its disk
was slow to read. It dropped the batch, and the group went on without the call. Only one disk was bad.

## Cause

The replica waited for the word of every peer, but took its own disk's silence for a no.

## Fix

At first the replica was made to wait until its own disk had given a damaged copy too. That mended this case, but where the disk's copy was damaged, a peer with an older disk still made it drop a confirmed batch.
So the whole attempt was undone, and a replica never drops a batch for being damaged in its memory. This bug went with it, and [the wait](two-flips-stop-two-voters.md#still-open) that it was meant to end is still open.

## Test

`flips::a_batch_is_not_dropped_before_its_holders_own_disk_has_been_heard`, which was seen to fail with the first form of that attempt.

## Cost

A group of two voters can wait for an operator, as it did before. No format or message has changed.
