# Some stored values came back as other values

Reproduction: `stored-values-change`

Found by the review of `72f2b53`.

## How it showed

In Rust, `Some(None)` and `Some(())` became `None`, and a change to a `Cell` behind `&self` was dropped. In TypeScript, a `number` and a `bigint`
changed places where a type allowed both.

## Cause

The encoding had only JSON's forms, which have one null and one kind of integer. A method with `&self` was taken to change nothing.

## Fix

Rust puts a tag around a null that is inside a `Some`. A method with `&self`, and `ctx.read`, store the state if its encoding has changed.
TypeScript writes a small `bigint` as CBOR's big integer where the type also allows a `number`, and `undefined` as CBOR's own where the type
also allows `null`. Each SDK reads the other's forms, and JSON is as it was.

## Test

`encoding::tests` and `sdk/tests/quirks` for Rust. `values::values_of_every_kind_of_type_come_back_as_they_were` for TypeScript, which was
seen to fail without the fix.

## Cost

Values have three new forms: tag 6 around null, `undefined`, and small big integers. A `&self` method that is no view, and `ctx.read`, encode the state twice.

## Independent check

In a union with `unknown` inside its members, such as `[number, unknown] | [unknown, number]`, a `bigint` still came back as a `number` (run). That is fixed, and is in the generated
test. The Rust tests were seen to fail with the tag around null taken out. TypeScript stores `-0` as `0` (read).
