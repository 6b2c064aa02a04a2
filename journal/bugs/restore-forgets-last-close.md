# After a restore, a close was compared with the cluster's first day

**Fixed.** Found by an independent check of recovery and the close.

## How it showed

A half trade passed if it equalled all earlier payments, and whole books were said not to add up.

## Cause

The last close's sum is a note in the cluster map, which no export holds. A missing note counted as zero.

## Fix

In a restored cluster a missing note means that the sum is not known. With unfinished work, its first close then says so, and needs the operator's consent.

## Test

`the_first_close_after_a_restore_does_not_take_the_books_for_known`.

## Cost

That first close needs `--accept-difference` even if the books are whole.
