# A folder that cannot be listed stops its node at every start

Reproduction: none but the test. It is what is left of [bad-sector-crash-loop](bad-sector-crash-loop.md).

## How it showed

An archive whose store fails to list `history/` returns the error that stops a node. That was shown with a store in memory, and not on a real disk. No data is lost.

## Cause

Only a failed read of a file is taken for damage.

## Test

`read_errors::a_folder_that_cannot_be_listed_does_not_stop_the_node` is expected to fail.

## Still open

No fix was built. To take the folder for empty was rejected on paper: an erasure would pass over last copies, and the segments that are fetched again would be written to the same bad folder.
It would have to be moved aside whole, and moved back if the error passes. Until then, give the node an empty disk and keep the old one.
