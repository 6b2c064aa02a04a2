# A `failed` request gives a wallet 100, with no incident

**Fixed.** An independent check of the rules for money found it.

K19. A `failed` request gives a wallet 100, with no incident. Its step changed nothing: it removed a row that was not there.

Promise: N24 (docs/guide/sdk.md: "A step that changes nothing leaves no undo"), B3 and D21. Takes: plain use.
Cause: crates/sdk/src/map.rs, `remove` and `insert`. They call `note_write` whether or not the row changes, so the step's undo is registered.

**Fix.** The SDKs ask for `UndoIfChanged`. The kernel compares what the step found with what it left, from the crank's journal (`tasks/step.rs`), and drops the undo if they are the same. Apps must be built again.

**Tests.** `a_step_that_leaves_its_rows_as_they_were_or_only_keeps_some_has_no_undo` and `nor_has_a_typescript_step_that_changes_nothing`.
