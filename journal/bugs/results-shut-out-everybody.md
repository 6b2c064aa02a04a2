# In an open cluster, one client's large results had every call refused

Reproduction: `kernel/keys::a_full_quota_of_results_refuses_only_the_calls_that_may_add_to_it`

Found by an independent check of [kept-results-exhaust-memory](kept-results-exhaust-memory.md).

## How it showed

Once one client had filled `result_bytes`, every new call to that kernel got 429 until the keys expired, about 22 minutes later. In the same way, one client's timers had all trades refused.

## Cause

Both limits refused a whole principal, and without tokens everybody is one. The limit on results also refused calls that would have added nothing.

## Fix

A request whose first crank gives a small answer is not refused for results (`kernel/src/admission/results.rs`). Under either limit, neither are the calls of a method that holds no more than its even share (`kernel/src/admission/usage.rs`).

## Test

That test, and `quotas::a_trade_is_admitted_while_another_method_of_its_principal_holds_too_much`. Both failed without the fix.

## Cost

A request that is refused for results has now run its first crank. Clients of one principal that call the flood's own method, and wait or get a large result, are still refused with it. Formats: as for [own-flood-fails-a-request](own-flood-fails-a-request.md).

## Independent check

By reading only: a request that is refused after its first run is rolled back with its key unspent. Nothing was found.
