# A request is `failed`, with no incident, and the 5 points that it gave stay

**Open.** An independent check of the rules for money found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/money/k18-undo-covers-whole-step.py) is expected to fail.

K18. A request is `failed`, with no incident, and the 5 points that it gave stay.

Promise: B3, D3. Takes: a step that changes two fields, and an undo that reverses one. docs/guide/sdk.md says that nothing checks this.
Cause: crates/kernel/src/tasks/undo.rs, `CrankUndos::is_marked`. Any undo covers its whole step.

**Why it stays.** An undo is any code, and runs after other deliveries have changed the same fields. So no comparison of states can say whether it reversed its step.
To demand that it writes every field that its step wrote would stall sound apps. The undo in `examples/instructions` sets the status to `cancelled` and leaves the trade, and a counter of ids must never go back.
Both look exactly like this bug.

A narrower check was then built: mark a step that changes a field which the text of its undo's method never uses. Its own test did not pass, so it has not landed. It also needs `examples/instructions` to put its terms inside `keep_on_failure`.
