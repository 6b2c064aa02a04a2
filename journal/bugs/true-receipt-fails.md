# A true answer with `result_cbor` failed as a receipt

Reproduction: `true-receipt-fails`

Found by an independent tester of the operator's tools.

## How it showed

A method returned a map whose keys are pairs. `crank replay --receipts` said that it had ended otherwise than its answer says.
A file of answers that held a 202 of `GET /v1/requests/{request}` was refused as a whole.

## Cause

Receipts ignored `result_cbor`, so `null` was compared with the result. Such a 202 has no hash.

## Fix

`result_cbor` is compared with the result's bytes. The 202 claims nothing that can be checked, so it is passed over and not counted.

## Test

`a_result_that_json_cannot_hold_is_compared_by_its_bytes` and `only_the_answer_that_a_request_still_runs_needs_no_hash`.
The reproduction showed the bug before the fix, and no longer does. No test here was run without the fix.

## Cost

None.

## Independent check

An independent tester ran the reproduction again with real nodes, and it no longer showed. The fix held in every variation that was tried.
