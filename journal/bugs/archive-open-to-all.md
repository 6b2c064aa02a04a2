# A secure node's archive folder was readable by all

Reproduction: `archive-open-to-all`

Found by the review of `72f2b53`.

## How it showed

A secure node made its `--archive` folder, which holds the whole history, readable by every user of the machine.

## Cause

Nothing closed it.

## Fix

Before a secure node archives anything, it checks that the folder is the cluster's store and closes it. A group that may write keeps its access, since
nodes of several users share a folder that way.

## Test

`a_secure_node_closes_its_data_folder_and_its_archive_however_it_finds_them`, which failed without the fix.

## Cost

A secure node does not archive to an open folder that it does not own. It warns, and keeps its history on its disk.

## Independent check

The code was read, and no fault was found. A restore now writes to the store before the node runs, and closes it first in the same way.
