# Nodes stopped archiving in silence when the store had lost a segment

Reproduction: `courier-stops-silently`

## How it showed

The shared store lacked an early segment that the nodes had pruned. After their next restart they archived nothing more, and logged nothing.

## Cause

A courier that found a gap in the store waited for it to be filled, as is right while a peer has yet to send that segment.

## Fix

A gap below what the disk knows to have been stored is an error, which names the missing batch and is logged and counted like any outage. Archiving of that
kernel still waits until the segment is put back, and the disks keep all later history meanwhile.

## Test

`a_store_that_has_lost_what_was_pruned_is_reported`, which failed with the fix taken out.

## Cost

None.

## Independent check

The reproduction no longer shows it (run). By reading, the silence is gone wherever the disk knows that the store once had the segment.

## Still open

Later history is not sent until the segment is put back, so the disks grow meanwhile. If the segment is lost on every disk before it was ever sent, archiving waits too, and only the warning about the lost history says why (read, not reproduced).
