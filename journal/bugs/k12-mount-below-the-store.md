# History was left to the mount point of a mount below the store's root

**Fixed.** Found by a review of the storage, by reading.

## How it showed

K12. While a mount at `kernels/` or `kernels/N` was away, a kernel that had not pruned yet filled the folder under it, and pruned its own copies.

## Cause

`store-id` covered only the root.

## Fix

A kernel's folder gets the id too, and the root a sign that it has. An uploader reads it before it sends or prunes a segment. A mount that lies deeper still is not told from its mount point, but [the scrub](k9-store-rots-unseen.md) reports the gap, and the files are under the mount.

## Test

`nothing_is_left_to_the_mount_point_of_a_kernel_s_own_mount`.

## Cost

Two small files for each kernel, which earlier builds ignore, and a few small reads for each segment.
