# A TypeScript `number` or `unknown` rounds an integer of more than 64 bits in silence, though it refuses or keeps a smaller one

**Open.** An independent check of apps found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/apps/ts-number-rounds-long-integer.py) is expected to fail.

A TypeScript `number` or `unknown` rounds an integer of more than 64 bits in silence, though it refuses or keeps a smaller one.

A client sends the 20 digits of a SIM card, 89014103211118510720. It gets 200, and the actor stores 89014103211118510080. So two cards become one.
The control, 9007199254740993, is refused by a `number` and kept by an `unknown`. Also, a `u32` takes `2.0`, which docs/guide/http.md says is no integer.

Promises: N67 ("a `number` refuses an integer that it would round"), D17 (an argument that does not fit is refused), N12.
Takes: nothing but plain use.
Cause: crates/json/src/to_cbor.rs, `visit_f64`. serde_json hands such an integer over as a float, so `readNumber` in
crates/typescript/sdk/runtime/cbor.ts cannot tell. `integer` in runtime/codec.ts takes any whole float.
