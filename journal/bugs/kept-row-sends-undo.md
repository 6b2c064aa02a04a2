# A `failed` request makes money: a wallet with 30 refuses a charge of 100, and then has 130

**Fixed.** An independent check of earlier leads found it.

A `failed` request makes money: a wallet with 30 refuses a charge of 100, and then has 130. There is no incident.

The step names its undo, notes the attempt in a row inside `keep_on_failure`, and changes nothing else. The kept row counts as the step's change, so the refund is sent.
The control is the same step without the note: "A step that changes nothing leaves no undo".

Promise: N24, N25, D3, B3. Takes: plain use.
Cause: crates/sdk/src/undo.rs, `note_write`, sets IS_STEP_USED inside `waive` too. The kernel's `CrankUndos::note_write` leaves waived writes out of the step.

**Fix.** Writes inside `keep_on_failure` no longer count as their step's change, in either language. The kernel decides that with [the same comparison](k19-absent-row-keeps-undo.md). Apps must be built again.

**Tests.** `a_step_that_leaves_its_rows_as_they_were_or_only_keeps_some_has_no_undo` and `nor_has_a_typescript_step_that_changes_nothing`.
