# A TypeScript value of a union comes back as another alternative, if that one only adds members that may be null

**Fixed.** An independent check of apps found it.

With `interface Placed extends Draft { deliveredAt: number | null }`, a field of type `Draft | Placed` is given a draft. In the next crank it has
`deliveredAt: null`, so TypeScript's own test, `"deliveredAt" in order`, takes it for placed, and a draft is shipped with 200. By reading, rows, arguments and replies do the same.
The control has `deliveredAt: number`.

Promises: D121 (a stored value comes back equal, or the build or the call is refused), N68.
Takes: nothing but plain use.
Cause: crates/typescript/sdk/runtime/codec.ts. `object.read` fills in a missing `T | null` even while `union` looks for an exact fit, and
`#union` in compiler/schema.mjs sorts the alternatives as text, so the names of the members decide whether it happens.

## Fix

The codec counts each place where it takes `null`, `undefined` and an absent member for each other, and a union takes the alternative with the fewest. Inside a union that has no tag, `undefined` is stored as itself.

## Test

Three more types in `values_of_every_kind_of_type_come_back_as_they_were`.

## Cost

Such a union may try more of its alternatives.
