# Moving the shared store lost history

**Fixed.** Found by an independent check of backups and upgrades.

## How it showed

The store was copied, and the nodes restarted one by one. What they had pruned in between was only at the old place.

## Cause

A copy has the same id, so nothing tells the nodes that it was made.

## Fix

A node notes the last four places of its store in its data folder. When the store lacks something that was pruned, the uploader copies it from one of those, if that has the same id.
Refusing to be ready would have held up the replacement of a lost store. A place that only an earlier build used is not known, and the old place must outlive the restarts.

## Test

`a_store_that_was_moved_gets_what_was_pruned_after_the_copy` and `a_folder_remembers_where_the_shared_store_was`.

## Cost

Two small files in the data folder, `stores` and `stores.copy`, which earlier builds ignore.
