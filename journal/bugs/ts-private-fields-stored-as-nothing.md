# A TypeScript object with `#private` fields is stored as `{}` in an `unknown`, with 200, although it has getters and a `toJSON`

**Fixed.** An independent check of apps found it.

`this.details = { paid: new Money(5) }` comes back as `{ paid: {} }`. A `Map` or a `Date` in that place is refused. The control is a class with a public field.

Promise: D121 (a stored value comes back equal, or the build or the call is refused).
Takes: nothing but plain use. By reading, `ctx.emit` does the same.
Cause: crates/typescript/sdk/runtime/codec.ts, `record.write`, takes any "[object Object]" for plain data, and writes only its own enumerable members.

## Fix

Where no type names the members, an object is refused if its prototypes have getters, data, `toJSON`, or code that uses a private field (`hidesData`). The body of a `fetch` has the same check, after its `toJSON`.

## Test

`an_object_is_not_stored_without_what_it_hides` in `crates/typescript/tests/typescript/stores.rs`.

## Cost

A class whose getters only derive from public fields is refused too. Data that plain methods keep in a `WeakMap` cannot be seen.
