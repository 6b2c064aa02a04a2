# An export of a kernel without a leader passed, though it might lack answers

Reproduction: none but the test. It is what the fix of `export-omits-answers` had left.

Found by an independent check of [export-omits-answers](export-omits-answers.md).

## How it showed

With only a follower in reach, `crank history export` wrote what that had and exited with 0. It said only that the end was not signed.

## Cause

The follower knew that it had not caught up, but its inventory did not say so.

## Fix

The inventory says so. If all of a kernel's inventories do, the export is short: it is written, names the kernel, and exits with 1.

## Test

The end of `a_replica_that_is_alone_does_not_sign_that_its_end_is_the_latest`.
It failed with the fix taken out.

## Cost

Formats: an inventory has a new field.

## Independent check

The code was read. If every replica of a kernel stalls for over 4 s, a whole export is called short too. That errs on the safe side, and the export can be made again, so it was left.
