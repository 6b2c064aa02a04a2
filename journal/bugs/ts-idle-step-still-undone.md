# A `failed` request makes money: a TypeScript wallet of 30 has 130 after a step that left it as it was

**Fixed in part.** An independent check found it.

A `failed` request makes money: a TypeScript wallet of 30 has 130 after a step that left it as it was. There is no incident.

Takes: plain use. In `noted`, the step debits, emits a kept event since that overdraws, and takes the debit back.
In `reordered` and `row`, it writes a record back with equal members in another order.
Promise: N24, B3, D3. These are variants of ts-idle-step-is-undone.
Cause: crates/typescript/sdk/undo.ts. `keepOnFailure` sets `hasChangedFields` for good, even if it touches no field. And values are compared
by their bytes, which follow a record's order of insertion.
Control: `noted` without its event.

**Fix.** A `keepOnFailure` that changes no field no longer divides its step. Fields and rows are compared whatever the order of their members.

**Test.** `nor_has_a_typescript_step_that_changes_nothing`.

**What remains.** Beyond [32 KiB of fields in a crank's steps](ts-undo-steps-run-out-of-fuel.md), the order of a field's members counts too, and so does a member that is set to `undefined`.
A `keepOnFailure` that changes a field still divides its step, so a debit before it that is taken back after it is refunded.
