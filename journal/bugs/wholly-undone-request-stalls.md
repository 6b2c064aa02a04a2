# A request whose undos have put every field back is `stalled`, with an incident, once its app is built again

**Open.** An independent check found it. [Its reproduction](../../checks/known-bugs/tests/money/wholly-undone-request-stalls.py) is expected to fail.

A request whose undos have put every field back is `stalled`, with an incident, once its app is built again.

Takes: plain use. One step sets an order's status, and its undo resets that. A later step debits the cash and moves the status on,
and its undo refunds. So the first undo overwrites the status, as in examples/instructions.
Promise: docs/guide/sdk.md: "The request ends as `failed` if every change was undone". CHANGELOG.md warns only of changes that are to stay.
Cause: `judge_undo` in crank/step_records.rs judges each undo as it ends, before the same actor's older undos have run.
Control: the second step leaves the status alone.
