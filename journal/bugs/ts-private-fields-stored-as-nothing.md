# A TypeScript object with `#private` fields is stored as `{}` in an `unknown`, with 200, although it has getters and a `toJSON`

**Open.** An independent check of apps found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/apps/ts-private-fields-stored-as-nothing.py) is expected to fail.

A TypeScript object with `#private` fields is stored as `{}` in an `unknown`, with 200, although it has getters and a `toJSON`.

`this.details = { paid: new Money(5) }` comes back as `{ paid: {} }`. A `Map` or a `Date` in that place is refused. The control is a class with a public field.

Promise: D121 (a stored value comes back equal, or the build or the call is refused).
Takes: nothing but plain use. By reading, `ctx.emit` does the same.
Cause: crates/typescript/sdk/runtime/codec.ts, `record.write`, takes any "[object Object]" for plain data, and writes only its own enumerable members.
