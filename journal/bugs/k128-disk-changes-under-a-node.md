# A disk that changed under a running node went unnoticed

**Fixed in part.** This is K128, which a review found by reading.

## How it showed

A node whose folder was emptied, swapped or rolled back went on confirming writes that the folder did not hold.

## Cause

A node reads its log only as it starts.

## Fix

The node dates an empty file, `stamp`, in each second in which it has written. If the folder comes to hold another stamp or none, it exits with 1, and its next start rejoins as with any old disk.

## What no fix can reach

A process that is rolled back together with its disk has the very state of one that was paused. If its leader is dead and the third replica has missed the batch, it also hears the same, and a paused one must then go on.
Only a hypervisor could tell it. Likewise, a device that is rolled back under a mounted file system is hidden by the system's cache.

## Test

`a_node_whose_folder_is_taken_from_under_it_stops_and_rejoins` and `a_stamp_is_gone_once_an_earlier_copy_is_put_back_in_any_way`.
`a_process_that_is_rolled_back_and_one_that_missed_a_batch_do_not_go_on_without_it` is expected to fail.

## Cost

One look at a file each second. A change goes unnoticed for that long.
