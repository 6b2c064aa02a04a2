# A read with `min_batch` needed another kernel

Reproduction: `min-batch-read-needs-another-kernel`

Found by an independent check of the clients' record against the promises.

## How it showed

A read with `min_batch` of a whole actor on a healthy kernel got 503 while the root of a part that had voted there was down.

## Cause

Every client's view asked the roots of open parts, whatever freshness it had asked for.

## Fix

If the roots do not answer within two election timeouts, or half of the read's time, its door makes it as `Query::StoredView`. That shows the commits that have reached the kernel. The total of a split actor still needs its branches.

The first fix never asked the roots. But a linearizable read shows decided parts over batch N, so a read with `min_batch=N` then went back in time, with no fault at all.

## Test

The story `a_read_of_a_whole_firm_needs_only_the_roots_of_its_open_parts_and_none_with_a_least_batch`.

## Cost

While a root is down, such a read may lack a transaction whose commit has not arrived, even if an earlier read has shown it. Until the root is known to have no leader, the read takes up to 1.6 s.
