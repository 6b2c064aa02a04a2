# Confirmed writes are gone when most of a kernel's disks are lost

**No bug.** This is K124, which a review listed.

A write is confirmed once a majority has saved it, since a kernel must go on without the rest. If just those disks are lost, no copy is left. The promise is for a minority, and the kernel stays shut until an operator accepts the loss (`lost_disks`).

Saving packets leaves a batch on a bare majority for up to 25 ms. A slow or dead follower does the same for any length of time, so it takes nothing from the promise.
