# An export took a damaged tail for none

Reproduction: `damaged-tail-ignored`

Found by the review of `72f2b53`.

## How it showed

One flipped bit in a tail shrank an export from 408 batches to 8, with exit status 0.

## Cause

The export dropped a tail that it could not decode, and cut all other kernels back to match.

## Fix

The export names the kernel and exits with 1. It still writes what can be had, since after a disaster that is all there is. A courier gives its kernel a blank tail
when it begins, so a tail that is missing is known to be lost too. While the cluster lives, the leader replaces such a tail.

## Test

`an_export_is_short_if_a_tail_is_damaged_or_missing`, which failed with the fix taken out. The end of
`an_empty_mount_point_is_not_taken_for_the_store_even_by_a_wiped_node` checks the exit status.

## Cost

Formats: a tail in the store may be blank (`CWBT`), and the export's report has a new member, `short`.

## Independent check

By reading, a damaged or missing segment fails the export too, with one exception: the newest segment, if it is deleted and the tail is older. The store then looks as it once was.
