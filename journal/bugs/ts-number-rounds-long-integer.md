# A TypeScript `number` or `unknown` rounds an integer of more than 64 bits in silence, though it refuses or keeps a smaller one

**Fixed.** An independent check of apps found it.

A client sends the 20 digits of a SIM card, 89014103211118510720. It gets 200, and the actor stores 89014103211118510080. So two cards become one.
The control, 9007199254740993, is refused by a `number` and kept by an `unknown`. Also, a `u32` takes `2.0`, which docs/guide/http.md says is no integer.

Promises: N67 ("a `number` refuses an integer that it would round"), D17 (an argument that does not fit is refused), N12.
Takes: nothing but plain use.
Cause: crates/json/src/to_cbor.rs, `visit_f64`. serde_json hands such an integer over as a float, so `readNumber` in
crates/typescript/sdk/runtime/cbor.ts cannot tell. `integer` in runtime/codec.ts takes any whole float.

## Fix

The door refuses, for both languages, an integer of more than 64 bits that is not a float's exact value or its shortest spelling. JavaScript clients send the latter for floats below 10^21. TypeScript's integers refuse floats.

## Test

`an_integer_that_is_too_large_does_not_pass_for_another` in `crates/json`, and `a_whole_float_is_no_integer` in `crates/typescript/tests/typescript/stores.rs`.

## Cost

The text of an argument with a float is scanned once more. The kernel's comparison of an operator's call keeps the old translation, since its result is hashed.
