# A node that was given a kernel while its disk was full exited at every start

Reproduction: `new-kernel-on-full-disk`

Found by the review of `72f2b53`.

## How it showed

The node could not make the new kernel's folder, and exited with all its other replicas.

## Cause

That failure was not recognised as a full disk, and even a read of the store first made its folder.

## Fix

A store whose folder there is no room to make reads as empty, and says that the disk is full when it is written. It tries again at each use.

## Test

The end of `a_full_disk_loses_nothing_and_recovers`, on a file system with no inode left. With the fix taken out, that failed. The reproduction no longer shows the bug.

## Cost

None.

## Independent check

The change was read, and nothing was run. A store reads as empty only if its folder could not be made and does not exist, so no file can be hidden in this way.
