# A TypeScript value of a union comes back as another alternative, if that one only adds members that may be null

**Open.** An independent check of apps found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/apps/ts-union-comes-back-as-another.py) is expected to fail.

A TypeScript value of a union comes back as another alternative, if that one only adds members that may be null.

With `interface Placed extends Draft { deliveredAt: number | null }`, a field of type `Draft | Placed` is given a draft. In the next crank it has
`deliveredAt: null`, so TypeScript's own test, `"deliveredAt" in order`, takes it for placed, and a draft is shipped with 200. By reading, rows, arguments and replies do the same.
The control has `deliveredAt: number`.

Promises: D121 (a stored value comes back equal, or the build or the call is refused), N68.
Takes: nothing but plain use.
Cause: crates/typescript/sdk/runtime/codec.ts. `object.read` fills in a missing `T | null` even while `union` looks for an exact fit, and
`#union` in compiler/schema.mjs sorts the alternatives as text, so the names of the members decide whether it happens.
