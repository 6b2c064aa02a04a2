# After a restore, the retry of a dead letter paid the outside again under a new key

Reproductions: `retry-after-restore-new-key` and `lost-retry-pays-twice`, with real nodes.

Found by an independent tester of the operator's tools.

## How it showed

A letter was retried, and its handler paid a server outside. After a restore it was open again, and the same retry paid under another key. If a vouch lost the retry, the next one paid another kernel twice.

## Cause

A repair's lineage came from the batch that logged it, unlike [that of other calls](restore-repeats-outside-call.md).

## Fix

It follows from the lineage of what failed, and from how many repairs the incident has had. So the nth retry has the same key each time. A later one has another, as it must: an earlier one may have been undone. That was [not enough](early-retry-pays-twice.md).

## Test

`fetches::a_retry_that_is_given_again_after_a_kernel_went_back_calls_out_under_the_same_key`.
Each of these tests was seen to fail without the fix.

## Cost

A stored incident has a lineage and a count.
