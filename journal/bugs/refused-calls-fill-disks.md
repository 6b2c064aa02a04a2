# Refused calls filled the disks

Reproduction: `refused-calls-fill-disks`

Found by the review of `72f2b53`.

## How it showed

One firm added 300 MB to the history in seconds, with calls that were all refused.

## Cause

A call is logged before its actor sees it, and the history is kept for good. The default rate allowed 160 MiB of calls a second.

## Fix

A principal has an account of what it adds to the history (`server/src/http/guard/allowance.rs`). The rate pays for the first 512 bytes of a call. The rest is charged
before the call is sent on, and a call that is refused as invalid is charged those 512 too. The account holds 64 MiB, and earns 320 KB a second, or
32 bytes for each request of a higher rate. While it is empty, the principal's calls get 429 and are not logged.

To try each call before logging it would double the work of every call, and would not stop large calls that fail or succeed.

## Test

`security::limits::a_principal_can_add_only_so_much_to_the_history_with_large_calls`, and `allowance::tests::small_calls_are_refused_once_too_many_were_invalid`.
Both failed with the account switched off.

## Cost

A principal that sends large calls all the time needs a higher rate. One more reading of the clock for each call.

## What the rate alone bounds

A refused call of up to 512 bytes is not charged to that account if the refusal is not the caller's fault, as at a paused vat. That breaks no promise. It spends the principal's rate like a valid call, and adds no more
than one would, so the principal stays within [its allowance](../../docs/operations/security.md#limits). To charge it would shut a principal out of healthy actors for an operator's pause.

## Independent check

The fix was read, and the reproduction says gone.

`tidewater load` with 30,000 firms, 2,000 symbols and skewed reads ran at 5,000 requests a second on a secure cluster, with a client's token whose rate was 200,000.
This limit refused nothing. The peak was not tried.
