# Results from another kernel went beyond their quota

Reproduction: `kernel/keys::requests_that_are_answered_from_another_kernel_keep_only_so_many_results`

Found by an independent check of [kept-results-exhaust-memory](kept-results-exhaust-memory.md).

## How it showed

Fifty requests were admitted together and forwarded to another kernel. All fifty large results were kept, with a quota of ten.

## Cause

A forwarded request ends on a kernel that does not know its principal's account. By the time the result arrives its effects stand, so it must be kept.
A request that was forwarded to a view was not checked even on its own kernel.

## Fix

A kernel counts the large results that it sends to each other kernel for each principal, and limits them as it does those that it keeps (`kernel/src/crank/commit.rs`).
The counts are items in the pages of keys, so they are saved and expire as keys do (`kernel/src/admission/keys.rs`). A view's result is checked like a method's.

Results that are smaller than a page of keys, about 4 KB, are not counted. Their own kernel keeps one copy for many equal ones, so it would never refuse the requests that then failed here.
Those add at most 4 KB for each request that was running when the quota was reached.

To set room aside for each forwarded request would allow a principal only 256 at a time.

## Test

That test, which found fifty results before. Its set-up now lowers the quota on every kernel, and not only on the first.
`another_kernel_answers_with_large_results_again_once_they_have_expired` covers the expiry. The case of a view has no test, and was found by reading.

## Cost

The bound is for each pair of kernels: a kernel can keep up to three quotas from each that answers for it. Format: a page of keys has a new kind of item, `Sent`.
Results: the failure of such a handler.

## Independent check

The first set-up still kept fifty results: see [forwarded-results-pass-lower-quota](forwarded-results-pass-lower-quota.md).
