# Disks that had all been displaced waited for each other's call for ever

**Fixed.** An independent check of the core found it by reading.

## How it showed

A disk that knows of a successor at its own address takes its place back once a peer dials it. If every node's did, none started.

## Cause

Such a disk dialled nobody.

## Fix

It now dials the control kernel's nodes while it waits.

## Test

`disks_that_all_wait_to_be_dialled_dial_each_other`.

## Cost

None.
