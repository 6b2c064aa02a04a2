# A request is `failed`, with no incident, and the 5 points that it gave stay

**Ended** by [an exact rule](../all-undos-or-none.md). What follows is the account from before it. An independent check of the rules for money found it. A fix was built and undone, and none is possible.

K18. It takes a step that changes two fields, and an undo that forgets one. That breaks B3 and D3. The guide says that nothing checks this.

**Cause.** Any undo covers its whole step (`CrankUndos::is_marked`).

**What was tried.**

1. The build read the text of the undo's method, and marked a step that changed a field which it never used. That saw no rows and no helpers, and would have stalled `examples/instructions`, whose undo marks a trade as cancelled and leaves its terms. It never landed.
2. An undo carried a record of the fields, rows and members that its step had changed. If it found all of them as the step had left them, and did nothing but put some back, its request stalled. That landed, and cost some 40 bytes for each undo.
3. That [stalled a request that an older undo put right](wholly-undone-request-stalls.md), so only an actor's oldest undo was judged.

**Why it was undone.** Correct apps still stalled once they were built again: one whose undo [rightly leaves a change](sound-undo-stalls.md), and one whose [caller takes back the rest](wholly-undone-callee-stalls.md).
Each such stall waits for an operator. K18 takes a wrong undo, and the check caught only some of those.

**Why no fix is possible.** An undo is any code, and only its author knows what the fields mean. In each of these pairs the kernel sees the same reads and writes, so it must answer both alike, and the sound one must be `failed`.

| The undo | Forgetful | Sound |
|---|---|---|
| Puts back only some fields | It leaves a bonus point | It leaves a counter of ids, a high-water mark or a timestamp |
| Writes something else | It leaves `points`, and raises `refunds` | It leaves `points`, and raises `revoked`, which is subtracted from them |
| Writes a third value | It refunds 90 of 100 | It sets a status to `cancelled`, or keeps a fee |
| Leaves a row that the step has added | The row is an award | The row is a balance of zero, and an absent one means the same |
| Puts nothing back | It only emits a notice | It emits the event that revokes the step for its readers |
| Calls or sends | It sends a notice | It has another method take the rest back |
| Finds other changes, or reads other rows | It leaves a flag | It leaves a flag that another holder now needs too |

An app that keeps its amounts in escrows has no such risk, since the kernel writes those undos.

**Tests.** `a_change_that_its_steps_undo_has_forgotten_stalls_a_failure` and the reproduction are expected to fail.
The first runs the very code of the sound case `next_id` in `partial_undos`.
