# Kept results had no bound

Reproduction: `kept-results-exhaust-memory`

Found by the review of `72f2b53`.

## How it showed

2,000 requests of 100 bytes, each with a result of 1 MB, pinned over 2 GB on every replica.

## Cause

A key keeps its whole outcome for the window, and nothing counted those bytes.

## Fix

A kernel counts the outcomes of over 256 bytes that each principal's keys keep (`kernel/src/admission/keys/holdings.rs`). At the new quota `result_bytes`, 256 MiB by default, that principal's new
requests are refused with 429. Its repeats are still answered, and no outcome is dropped early. Once all principals together keep four quotas, each may keep a 256th of one.

Requests that wait can be admitted together, and all end with large results. So at twice the quota, a handler that returns one to that principal fails, as it does for a result
over the size limit (`kernel/src/crank/commit.rs`).

Keys age only in batches. So while a quota's worth is kept, the kernel asks for a batch every 32nd of the window.

## Test

`kernel/keys::a_principal_whose_keys_keep_too_much_is_refused_until_some_expire`. Without the refusal, all twenty requests ran. `requests_that_end_together_keep_only_so_many_results`
kept all fifty without the second limit.

## Cost

By default one principal gets about 190 KB a second of large results from calls to one kernel, and in an open cluster everybody is one principal. Formats: `Quotas` and `QuotaChanges` have
`result_bytes`, also in the settings that data folders, stores and exports hold. Results: the refusal, and the failure.

## Small outcomes

Keys, and outcomes of up to 256 bytes, were bounded by the principal's rate alone, and an admin has none. A kernel now counts each principal's part of its pages of keys (`kernel/src/admission/keys/volume.rs`). Once they take sixteen quotas together,
which is 4 GiB by default, a principal with more than its even share of a quarter of that is refused until some expire. Its repeats are still answered.
`keys::a_principal_whose_keys_keep_too_many_small_outcomes_is_refused_until_some_expire` failed without the refusal.

The cost: by default one kernel sustains about 10,000 calls a second that each have a different outcome of 256 bytes, or 70,000 with equal ones. A page is read twice more, which was not measured. No format has changed.

## Independent check

The reproduction says gone. The limit at twice the quota failed the middle of innocent requests ([result-flood-stalls-others](result-flood-stalls-others.md)), and did not
reach other kernels ([forwarded-results-pass-quota](forwarded-results-pass-quota.md)). In an open cluster, one client that reaches the quota had everybody's new calls to that kernel refused until keys expired ([results-shut-out-everybody](results-shut-out-everybody.md)).

A second check found that both bounds [went on refusing](refused-for-expired-keys.md) after the keys had expired. By calculation, Tidewater's peak on 64 kernels takes about 150 MB of each kernel's 4 GiB with the default window.
A window of many hours would reach the bound at that rate, and needs a larger `result_bytes`.
