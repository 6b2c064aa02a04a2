# A `failed` request gives a wallet 100, with no incident

**Open.** An independent check of the rules for money found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/money/k19-absent-row-keeps-undo.py) is expected to fail.

K19. A `failed` request gives a wallet 100, with no incident. Its step changed nothing: it removed a row that was not there.

Promise: N24 (docs/guide/sdk.md: "A step that changes nothing leaves no undo"), B3 and D21. Takes: plain use.
Cause: crates/sdk/src/map.rs, `remove` and `insert`. They call `note_write` whether or not the row changes, so the step's undo is registered.
