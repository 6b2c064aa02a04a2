# A request is `failed`, with no incident, and the 5 points that it gave stay

**Fixed in part.** An independent check of the rules for money found it.

K18. It takes a step that changes two fields, and an undo that reverses one. That breaks B3 and D3.

**Cause.** Any undo covered its whole step.

**Fix.** Under rules 3 an undo carries a record of the fields, rows and members that its step has changed (`tasks/step_record.rs`). If it finds all of them as the step left them, and does nothing but put some back,
it has forgotten the others. It is committed, and its request stalls with the name of one. Apps must be built again, so none that is deployed begins to stall.

An earlier attempt read the text of the undo's method at build time. That saw no rows and no helpers, and would have stalled `examples/instructions`, whose undo marks a trade as cancelled and leaves its terms.

**Tests.** `partial_undos`, in both languages. Under rules 2 each of its forgetful requests is `failed`.

**Cost.** A change that is meant to stay, such as a counter of ids, now needs `keep_on_failure`. An undo has some 40 more bytes, and TypeScript encodes its fields twice more for each step.

**What remains, and why no fix is possible.** An undo is any code, and only its author knows what the fields mean. In each of these pairs the kernel sees the same reads and writes, so it must answer both alike, and the sound one must be `failed`.

| The undo | Forgetful | Sound |
|---|---|---|
| Writes something else | It leaves `points`, and raises `refunds` | It leaves `points`, and raises `revoked`, which is subtracted from them |
| Writes a third value | It refunds 90 of 100 | It sets a status to `cancelled`, or keeps a fee |
| Leaves a row or a member that the step has added | The row is an award | The row is a balance of zero, and an absent one means the same. A first version stalled the property test's careful handlers for this |
| Puts nothing back | It is empty | It emits the event that revokes the step for its readers |
| Calls or sends | It sends a notice | It has another method take the rest back |
| Finds other changes, or reads other rows | It leaves a flag | It leaves a flag that another holder now needs too |

`so_it_does_if_the_undo_counts_itself` is expected to fail.

Only [an actor's oldest undo](wholly-undone-request-stalls.md) is judged. The check is also bounded, so that it makes no request run out of fuel or room. It leaves out a step that has several undos, has changed over 16 rows, has over 32 KiB of fields and such rows, or comes after 16 others of its crank.
TypeScript shows the kernel only 32 KiB in a crank.
