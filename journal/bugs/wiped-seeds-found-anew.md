# Seeds that started without their volumes founded an empty cluster, and called it ready

Reproduction: `wiped-seeds-found-anew`

## Cause

Empty folders were taken for a first start.

## Fix

[Founding takes `crank init`](../founding.md).

## Test

`founding::seeds_without_their_disks_wait_until_they_are_told_to_found_a_cluster`

## Cost

One more command for a new cluster.
