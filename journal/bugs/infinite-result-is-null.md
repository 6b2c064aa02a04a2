# An infinite result comes as `null`

**Open.** An independent check of the clients found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/clients/infinite-result-is-null.py) is expected to fail.

A view returns `Some(infinity)`, `Some(-infinity)` or `Some(NaN)`. The client gets 200 with `"result": null` and no `result_cbor`, exactly as for `None`.
Promise: N14 (a result that JSON cannot hold comes in `result_cbor`), D121 (a value that an actor returns comes back equal, or is refused).
Takes: plain use, such as a ratio whose divisor is zero.
Cause: crates/json/src/from_cbor.rs, `value`, writes floats with `serde_json`, which gives `null` for these and no error. Calls' results and events' data go the same way.
The same loss in the body of `ctx.fetch` was mended as a bug, in values-change-at-the-edge.
