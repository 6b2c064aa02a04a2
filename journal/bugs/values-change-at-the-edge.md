# Values changed in silence between an actor and the outside

Reproduction: `values-change-at-the-edge`, with real nodes.

Found by an independent tester of the clients and SDKs.

## How it showed

1. TypeScript's `ctx.fetch` sent a `Map`, a `Set`, an iterator or a promise as `{}`, `NaN` as `null`, bytes as an object, and an array with holes as broken JSON.
2. Rust's `Response::json` read 110 of 1,000 floats as their neighbour.
3. A Rust argument with the keys `"1"` and `"01"` lost one, and an `f32` took `1e300` as infinity.

## Cause

1. The SDK had the fault that [the client](ts-client-garbles-bytes.md) had.
2. `serde_json` is exact only with its feature `float_roundtrip`, which the node had, and an app or the Rust client alone did not.
3. The decoder took whatever `str::parse` takes for a key, and serde casts a float.

## Fix

1. Bytes are a list and a hole is `null`. The rest throws, and says what to give. Rust's `Fetch::json` sent `NaN` and infinity as `null` too, and now panics.
2. The SDK and the Rust client ask for the feature.
3. An integer key has one spelling. An argument or a reply is refused if it holds more infinite floats once it is read than it was sent with, which also holds inside `tag` and `flatten`.

An independent tester of the first fix found that it caused two bugs, both fixed. A `bigint` went through an app's `BigInt.prototype.toJSON` (`ts-bigint-follows-tojson`), which is now never asked.
And an iterable object with ordinary fields was refused: its fields are sent again, unless it is a `Map` or a `Set`.

## Test

`post::a_request_is_not_sent_with_less_than_its_body_holds`, `quirks::json_does_not_change_a_float`, and in `cbor::tests`, `an_integer_key_has_one_spelling` and `a_float_does_not_become_infinite`.
The Rust client's part has no test, since a build of the workspace has always had the feature.

## Cost

A Rust request whose JSON has a `null` is encoded twice.
