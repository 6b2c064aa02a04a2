# A deposed leader's late write set the store back

Reproduction: `stale-tail-loses-history`

Found by the review of `72f2b53`.

## How it showed

An old tail of a quiet kernel landed on top of a newer one, and stayed. An export from the store cut every kernel back to it, and lost 761 confirmed trades.

## Cause

The tail was written without a condition, and never read back.

## Fix

A tail replaces only one that ends earlier, by compare-and-swap: `If-Match` in a bucket, and drafts that delete each other in a folder
(`storage/src/store/swap.rs`). The leader also checks the store's tail every 15 rounds. Tails under names of their own would need no condition, but nodes would
have to delete from the store. An export whose cut leaves out more than 20 s of a kernel's batches says so and fails.

## Test

`a_deposed_leader_does_not_set_the_tail_back`, `a_quiet_kernel_s_tail_is_sent_again_if_it_is_damaged_lost_or_old`,
`a_write_that_arrives_late_replaces_nothing_newer_in_a_bucket_or_a_folder`, `a_writer_that_is_paused_after_comparing_cannot_undo_a_later_write` and
`an_export_is_short_if_one_kernel_holds_the_others_back_by_more_than_a_few_seconds`. Each failed with its part of the fix taken out.

## Cost

A leader reads the store's tail before each write of it, and every 15 s while its kernel is quiet. A bucket must support `If-Match` on writes.

## Independent check

The swap and the comparison were read against paused writers and changes of era, and no way to set a tail back was found. A store that has only stopped being written, for a kernel
that others do not hear from, looks like that of an idle kernel, and its export passes.
