# A `failed` request makes money: a TypeScript wallet of 30 has 130 after a step that left it as it was

**Open.** An independent check found it. [Its reproduction](../../checks/known-bugs/tests/money/ts-idle-step-still-undone.py) is expected to fail.

A `failed` request makes money: a TypeScript wallet of 30 has 130 after a step that left it as it was. There is no incident.

Takes: plain use. In `noted`, the step debits, emits a kept event since that overdraws, and takes the debit back.
In `reordered` and `row`, it writes a record back with equal members in another order.
Promise: N24, B3, D3. These are variants of ts-idle-step-is-undone.
Cause: crates/typescript/sdk/undo.ts. `keepOnFailure` sets `hasChangedFields` for good, even if it touches no field. And values are compared
by their bytes, which follow a record's order of insertion.
Control: `noted` without its event.
