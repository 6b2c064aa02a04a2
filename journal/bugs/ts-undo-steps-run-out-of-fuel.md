# A TypeScript method that changes 50 rows, each with its undo, runs out of fuel if its actor has about 13 KB of fields

**Fixed.** An independent check found it.

A TypeScript method that changes 50 rows, each with its undo, runs out of fuel if its actor has about 13 KB of fields.

It touches no field. Built by 96095e44, the method has fuel for over 2,400 rows, and built anew for 23.
Likewise, an isolated method that reads 70 rows, waits and then makes 1,500 calls now runs out of fuel or memory. It could make over 2,100.
Takes: plain use, and the rebuild that the changelog asks for.
Promise: "One crank has the fuel for about 3,500 calls" in docs/guide/typescript.md, and that apps keep working after an upgrade.
Cause: `undoBy` in crates/typescript/sdk/undo.ts encodes all fields at each step (`snapshot`). `beginWait` in runtime/arms.ts copies 64 reads for each call.
Control: the same 50 rows at an actor with small fields, and the same calls from an overlapping method.

**Fix.** A step encodes the fields only if the handler has one of their objects in hand, and a crank encodes at most 32 KiB for that. A wait no longer copies its arm's reads.

**Test.** `a_typescript_step_does_not_pay_for_fields_that_it_leaves_alone`.
