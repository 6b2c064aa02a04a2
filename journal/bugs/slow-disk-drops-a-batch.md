# A replica gave up a confirmed batch that its own disk still had

Reproduction: none but its test. It came with the fix of [two-flips-stop-two-voters](two-flips-stop-two-voters.md), and was found in an independent check of that.

## How it showed

Nodes 1 and 2 confirmed a call. Node 2 came back with an older disk, and node 1 restarted, so that it no longer knew of the commit. Two bits of the batch then flipped in node 1's memory, and its disk
was slow to read. It dropped the batch, and the group went on without the call. Only one disk was bad.

## Cause

The replica waited for the word of every peer, but took its own disk's silence for a no.

## Fix

It drops a batch only once its own disk has given a copy that is damaged too (`Replica::take_read`). So its disk is then truly a damaged one. If the disk never answers, it waits, and a restart finds out what is there.

## Test

`flips::a_batch_is_not_dropped_before_its_holders_own_disk_has_been_heard`, which was seen to fail without the fix.

## Cost

None. No format or message has changed.
