# An infinite result comes as `null`

**Fixed.** An independent check of the clients found it.

A view returns `Some(infinity)`, `Some(-infinity)` or `Some(NaN)`. The client gets 200 with `"result": null` and no `result_cbor`, exactly as for `None`.
Promise: N14 (a result that JSON cannot hold comes in `result_cbor`), D121 (a value that an actor returns comes back equal, or is refused).
Takes: plain use, such as a ratio whose divisor is zero.
Cause: crates/json/src/from_cbor.rs, `value`, writes floats with `serde_json`, which gives `null` for these and no error. Calls' results and events' data go the same way.
The same loss in the body of `ctx.fetch` was mended as a bug, in values-change-at-the-edge.

## Fix

`write_json` refuses a float that is not finite, so results, events and tables give the value's CBOR. An incident's calls keep the old spelling, since the kernel compares an operator's copy with it, and so does the check of earlier receipts.

## Test

`a_float_that_is_not_finite_does_not_pass_for_null` in `crates/json`.

## Cost

One such float turns a whole result or row into hex.
