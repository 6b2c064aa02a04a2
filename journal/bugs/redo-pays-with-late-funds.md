# A recovery paid a waiter with funds that came after its deadline

Found by an independent check of waiting for funds.

**How it showed.** A change waits for funds, and is refused at its deadline in a batch that is later lost. A deposit comes two seconds after that, and survives. The recovery made the change with that deposit. The report listed it as in doubt.

**Cause.** A redo's funds come at other times than at first, so it ignores deadlines and recalls the refusals instead. But this change has no refusal to recall. It runs after all that is known to have been decided, and so after the deposit. A transfer did the same if it was admitted beyond the cut.

**Fix.** Once all that was decided has been redone, the kernels are told to heed deadlines again (`Recalled::DEADLINES`). What is left then follows [the usual rule](../cut-offs.md).

**Limit.** A redo dates a credit by its window, which is up to 100 ms early.

**Test.** `late_funds_do_not_pay_a_change_whose_refusal_is_lost`.

## What that fix broke or missed

An independent check of it found three wrong answers. In each, a waiter was admitted in a batch that survives, and ended in a lost one.

| How it showed | Cause | Fix |
|---|---|---|
| `recover --add` took back a payment, though it had its record and that of its timely deposit. The fix above had brought this | An added request is dated as late as can be. The waiter's record was ignored, since its admission survives | Such a record is an entry of the script (`RecordedEnd`). The request's waiting transactions get their turns there, with the time of their kernel's last batch. If the result is then not the record's, as when that tells of a caught refusal, the next pass leaves it to its deadline |
| An added deposit that came late paid a refused waiter | No later batch survived, so the deposit got a time before the deadline | If no survivor has heard from its batch, it is dated no earlier than its UUIDv7 key |
| A confirmed transfer failed as late, though its timely funds survive | It ran after all else, and a transfer does not commit after its deadline | If it has waited, and all its parties are on the kernel that has lost batches, it goes by what they had at its deadline, as an `apply` does. With a party elsewhere, a survivor would have had its `Commit` |

**Cost.** One more pass if a record contradicts its waiter. A transfer that is made up for in that way is told a time after its deadline.

**Still open.** Records have no times. So the late deposit still pays if its key is no UUIDv7, or was made before the deadline, and no batch survives from after that. And a waiter whose own record is not added may fail as late, though its added funds came in time. Both are listed as in doubt.

**Tests.** `kernel/tests/kernel/redo_waiters.rs`, in which `nor_do_they_if_nothing_shows_when_they_came` is expected to fail.
