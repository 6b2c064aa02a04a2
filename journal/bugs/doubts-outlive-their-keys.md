# A long `tidewater load` asked for an unknown outcome only after its key had expired

Reproduction: `doubts-outlive-their-keys`

Found by [a chaos run](../chaos.md).

## How it showed

A chaos run of 22 minutes (groups of three, seed 828370848, `--secure --moves`, a very busy machine) failed the check `tidewater load`, and no other. Settlements
that had been given up as unknown 17 minutes before the close got `key_expired` there, so the generator never learnt whether they had happened.

It shows within a minute: start `crank dev --key-window-ms 15000`, run `tidewater load --rate 100 --seconds 45 --timeout-ms 1000`, and pause the nodes for
three seconds after twelve. That failed 102 checks.

## Cause

The generator kept such settlements aside, and sent them again only at the close. Keys are kept for 15 minutes, so the cluster's answer was right. The client had
not done what the documents ask of it.

## Fix

Each worker sends the settlements in doubt again while it trades, the oldest first, until their outcome is known. The close deals with those that are left. No check
was changed: `key_expired` for a settlement in doubt is still a finding. To excuse it would have left the books of its contract and firms unchecked.

## Test

`what_was_given_up_as_unknown_is_sent_again_while_trading_goes_on`, in `apps/tidewater/load/tests/checker`. It was seen to fail without the fix. With the fix, the short
reproduction gave up 109 settlements as unknown, and its final books agreed.

## Cost

After an outage longer than `--timeout-ms`, each worker has up to 4,096 more requests in flight, which the figures do not count. No format or protocol changed.

## Independent check

The change was read, and the generator's tests were run. It is [as strict as before](../replaced-tests.md#long-runs-the-first-run-of-a-call-and-the-fuzzers).
The rest of a long run was read for anything else that outlives a window. The sample that is repeated at the close has UUIDv7 keys, and `key_expired` was already allowed for it. `chaos` polls no request, and its audit
asks for hashes after the faults, as it did in the runs of over 20 minutes. Its desks [could repeat an expired key](chaos-repeats-expired-keys.md), which is fixed. No run of 30 minutes was made for this check.
