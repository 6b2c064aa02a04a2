# A quiet kernel refused requests for keys that had all expired

Reproduction: the tests below

Found by an independent check of [kept-results-exhaust-memory](kept-results-exhaust-memory.md).

## How it showed

1,500 requests that were admitted together took a principal's keys well beyond [their bound](kept-results-exhaust-memory.md). After every key had expired, its next request still got 429. In an open cluster that is everybody's.

## Cause

A batch that files no keys dropped one page of 4 KB, and a quiet kernel asks for a batch every 28 seconds. So each megabyte beyond the bound meant two more hours, or 256 refused attempts.

## Fix

While keys are over a bound, a batch drops up to 64 expired pages, and the kernel asks for the next batch at once if more have expired (`kernel/src/admission/keys.rs`).

## Test

`kernel/keys::nobody_is_refused_for_keys_that_have_all_expired` and `nobody_is_refused_for_large_results_that_have_all_expired`. Both were seen to fail without the fix.

## Cost

Such a batch takes longer, which was not measured. Results: a refusal ends sooner. No format has changed.

## Independent check

The change was only read. No key can be dropped early: a page still goes only once its latest key has expired, by the rule by which a repeat no longer finds it, and more batches never take the keys' clock ahead of
batch time. Each batch that is asked for at once drops a page if it has fuel, so the asking ends. A restored kernel drops the same pages.
