# A flood of large results failed the middle of a modest request

Reproduction: `kernel/keys::a_flood_of_large_results_does_not_fail_the_middle_of_a_request_with_a_modest_one`

Found by an independent check of [kept-results-exhaust-memory](kept-results-exhaust-memory.md).

## How it showed

A request had written a row and was waiting. Meanwhile others ended with large results, up to twice the quota. It then failed for its own result of 1,000 bytes, with its row written.

## Cause

At twice the quota every result of over 256 bytes failed its handler. In an open cluster everybody is one principal, so that was anybody's request.

## Fix

Beyond twice the quota, a result may take a 256th of what is left of a third (`kernel/src/admission/keys/holdings.rs`). So the largest results meet the limit first, and a flood stops while there is room for smaller ones.

## Test

That test. It failed without the fix.

## Cost

A principal's keys can keep three quotas instead of two.

## Independent check

A request whose result was as large as the flood's still failed with its row written, which `keys::a_flood_of_large_results_does_not_fail_a_request_to_another_actor..` reproduced.
See [own-flood-fails-a-request](own-flood-fails-a-request.md).
