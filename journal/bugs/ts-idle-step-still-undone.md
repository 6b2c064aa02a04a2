# A `failed` request makes money: a TypeScript wallet of 30 has 130 after a step that left it as it was

**Fixed.** An independent check found it.

A `failed` request makes money: a TypeScript wallet of 30 has 130 after a step that left it as it was. There is no incident.

Takes: plain use. In `noted`, the step debits, emits a kept event since that overdraws, and takes the debit back.
In `reordered` and `row`, it writes a record back with equal members in another order.
Promise: N24, B3, D3. These are variants of ts-idle-step-is-undone.
Cause: crates/typescript/sdk/undo.ts. `keepOnFailure` sets `hasChangedFields` for good, even if it touches no field. And values are compared
by their bytes, which follow a record's order of insertion.
Control: `noted` without its event.

**Fix.** [Each member is followed through the whole step](../idle-steps.md), whatever the size of the fields. A step that has only reordered a record moves no money, but [stalls its request](reordered-row-is-not-undone.md).

**Tests.** `nor_has_a_typescript_step_that_changes_nothing`, and `a_typescript_step_is_judged_by_its_own_changes_and_a_doubt_is_left_to_the_operator`. The first fix held only up to 32 KiB of fields, and that test's larger actor gained 100.
