# A quota that was lowered on one kernel did not bound the results that others sent it

Reproduction: `kernel/keys::a_quota_that_is_lowered_on_one_kernel_bounds_the_results_that_others_send_it`

Found by an independent check of [forwarded-results-pass-quota](forwarded-results-pass-quota.md).

## How it showed

With `result_bytes` lowered to ten results on one kernel, fifty forwarded requests all had their results kept there.

## Cause

The kernel that answered a forwarded request applied its own quota, since it knew no other.

## Fix

A kernel tells its peers on their streams when its quota changes, and they apply that one (`kernel/src/admission/limits.rs`). After lost batches both sides tell again.

## Test

That test, which was expected to fail until now.

## Cost

Protocol: the frame `Limits`. Format: the sections `ToldLimits` and `HeardLimits`. A peer applies the old quota until the frame has arrived.

## Independent check

By reading only: what was told and heard is saved, and both sides tell again after a loss on either or on both. Nothing was found.
