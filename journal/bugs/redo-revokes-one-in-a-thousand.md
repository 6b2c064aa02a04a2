# A redo revokes a request without need in about one story of two thousand

**Open** for at least two causes. The oracle finds it with nothing lost, and the report lists each such request. `oracle --recover nothing --seed N --trace` shows a story, as long as the kernel's schedule stays the same.

## Open

- **A debit that waits at its home is paid by a credit that comes meanwhile** (seeds 13406 and 15849). A workflow at a branch asks the home, which recalls rights and decides later. That decision is no step. A redo's recall takes no time, so the home decides before the credit has its turn, and refuses. To try: log the home's decision as a step, and hold the home's task until its turn.
- **A transfer is late by a deadline from before the cut** (seed 101679). By reading: its transaction was open at the cut, and has kept the deadline that it computed then. It first ended with a later time but with the calls of an earlier one. The redo makes those calls with the later time, and so after that deadline.
- **Seed 201814** is not traced.
- **The test.** `every_story_is_redone_exactly` is expected to fail.

An independent check of waiting for funds saw one more on real nodes, which has no test. With the homes' kernel lost but no request, a transaction that had waited twice was revoked.

## Fixed

Each has a test in `oracle/tests/recovery.rs`.

| Seed | Cause | Now |
|---|---|---|
| 10179 | A part forgets its tape once all of it is dropped, so the log lacked a refusal that its caller had seen | The draft keeps it, and the redo recalls it unless the root has begun another pass |
| 11056 | A workflow's change had waited, and the redo made or refused it at once. So the rest of its handler ran before its moment | Waits are recalled. A branch asks its home again, and a home refuses only after a wait |
| 11432 | A transaction had passed a vat that was paused before the cut. It began anew, and found the vat paused | The pause is lifted and ordered again, which the operators' log shows |
| 11432, shrunk | A pause was put off until a moved request's decision, and then came just before that | It follows the step |
| 12087, 13442 | A reply met a lock and was delivered again, and then was not logged as a reply | It is logged alike either way |
| 12757 | A transaction fell asleep for funds by news that was under way at the cut. Nothing woke it for its turn, so it was not cancelled again | It waits for its turn like those that slept at the cut |
| 13406, in part | The refused debit was in no list. A change counted when it was asked for, and only amounts are compared if a handler has been told other places | A change that waits counts when it is made |

Two stories with relays had differed too. One was of the kind of seed 11056. In the other, a transaction that was open at the cut took a place in a line that a later debit had first passed. Neither shows in 900 such stories now, but the second was not mended on purpose.
