# A founder that was wiped began its kernel again, without a word

Reproduction: none but the test.

Found by an independent check of [restore-needs-all-history-on-disk](restore-needs-all-history-on-disk.md).

## How it showed

A restored cluster had no control plane yet, because one node was still restoring. A lone replica confirmed a request, lost its disk, restored the export again, and served without that request.

## Cause

Only the map says that a kernel has run, and it learns that later. Until then a blank disk passed for a founder's, and a restore even marked it as whole.

## Fix

Whoever welcomes a blank disk says whether it knows of an earlier disk of that node, and the new one remembers that in its incarnation. Its logs for kernels that the map takes for unfounded
count as damaged, with or without a restore. A minority of those catches up as ever, and a majority stays shut until an operator vouches.

The node that welcomes it may never have heard of the earlier disk. That takes a member which has been cut off from all who had, since the founding.

## Test

`restores::a_founder_that_is_wiped_does_not_restore_again_over_what_it_has_confirmed`. It failed with the fix taken out. The same without a restore has no test of its own.

## Cost

Formats and protocol: an incarnation and a welcome each have a new field. If most of a kernel's founders lose their disks after they have met their peers, the kernel needs a vouch even if it had not yet run.

## Independent check

The change was read, and nothing was run. No fault was found beyond the limit that is named above.
