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
| `recover --add` took back a payment, though it had its record and that of its timely deposit. The fix above had brought this | An added request is dated as late as can be. The waiter's record was ignored, since its admission survives | Such a record is an entry of the script (`RecordedEnd`). The request's waiting transactions get their turns there, with the time of their kernel's last batch. That is only tried once a pass has left it to its deadline and has not given the record's result. If the result is still another, it is left to its deadline after all |
| An added deposit that came late paid a refused waiter | No later batch survived, so the deposit got a time before the deadline | **Undone.** It was dated no earlier than its UUIDv7 key. But that moved the redo's clock past the deadlines of added workflows, and revoked payments that had their funds |
| A confirmed transfer failed as late, though its timely funds survive | It ran after all else, and a transfer does not commit after its deadline | **Undone.** It went by what its parties had at its deadline, as an `apply` does. With that, the simulator's seed 4 of transfers with a wiped majority ended with books that its answers did not explain |

The first version heeded every record at once. An independent check found that it then paid a waiter as on time with late funds, if its result did not tell the two apart. It still does for a workflow that sleeps after its refusal, and is asleep when the redo ends. That has no test.

**Cost.** Up to two more passes if a waiter does not end as its record says.

**Still open.** Records have no times. So an added deposit that was late still pays if no batch survives from after the deadline. A waiter may fail as late, though its funds came in time, if its own record is not added or its result does not show the payment. A transfer may even if those funds survive. All are listed as in doubt.

**Tests.** `kernel/tests/kernel/redo_waiters.rs`, in which three are expected to fail.
