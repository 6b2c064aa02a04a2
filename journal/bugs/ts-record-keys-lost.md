# A TypeScript record with number, branded or pattern keys was stored empty

Reproduction: `ts-record-keys-lost`

Found by the review of `72f2b53`.

## How it showed

A call that filled a `Record<u32, u64>`, or a field that began as `{}`, was answered 200. The entries were gone from fields, rows and arguments.

## Cause

The compiler asked a type only for its plain `string` and `number` index signatures. It took a type with any other signature for an
object with no members, and the codec passes over members that a type lacks.

## Fix

The compiler reads every index signature. Keys that are narrower than `string` go into the schema as a pattern, in the form that Rust
gives them, and are checked on the way in and out. The type `{}` takes any value, as it does in TypeScript. Symbol keys, and a member
named `__proto__`, were lost in the same way, and are now refused by the build.

## Test

`values::values_of_every_kind_of_type_come_back_as_they_were` generates about a hundred types from every kind of leaf, key and
container, and sends their values through a field, a row, a result and an argument. `mistakes/declarations.ts` has the refusals. Both were
seen to fail without the fix.

## Cost

The schemas of such records, of `Record<number, T>` and of `{}` have changed. Each key of such a record is matched against a pattern.

## Independent check

The generated test has every kind of type that `schema.mjs` accepts (read). One more key was lost (run): `record["__proto__"] = ..` reached JavaScript's accessor, and
was answered 200. The SDK now removes that accessor, and the test has the case. Members that a type does not declare are still passed over. That is
no loss of what the type says, Rust does the same, and to refuse it would refuse the assignment of any wider object. The guide now says so.
