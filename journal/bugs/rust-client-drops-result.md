# The Rust client passed a real result off as null

Reproduction: `rust-client-drops-result`

Found by the review of `72f2b53`.

## How it showed

`crank read` printed `null` for a map whose keys are tuples, and `crank events` did the same for an event.

## Cause

The node sends such a value as `null`, with its bytes beside it. The client ignored those.

## Fix

`Answer` keeps `result_cbor`, and its `decode` fails if there is one. `Event` keeps `cbor_hex`. The commands print `cbor` and the bytes.

## Test

`a_value_that_json_cannot_hold_is_not_passed_off_as_null`. It was not run without the fix.

## Cost

None

## Independent check

Its test was seen to fail with the check in `decode` taken out. The console showed such a result as `null` too, and [no longer does](console-forgets-key.md).
