# A request is `failed`, with no incident, and the 5 points that it gave stay

**Open.** An independent check of the rules for money found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/money/k18-undo-covers-whole-step.py) is expected to fail.

K18. A request is `failed`, with no incident, and the 5 points that it gave stay.

Promise: B3, D3. Takes: a step that changes two fields, and an undo that reverses one. docs/guide/sdk.md says that nothing checks this.
Cause: crates/kernel/src/tasks/undo.rs, `CrankUndos::is_marked`. Any undo covers its whole step.
