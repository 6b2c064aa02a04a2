# A recovery paid a waiter with funds that came after its deadline

Found by an independent check of waiting for funds.

**How it showed.** A change waits for funds, and is refused at its deadline in a batch that is later lost. A deposit comes two seconds after that, and survives. The recovery made the change with that deposit. The report listed it as in doubt.

**Cause.** A redo's funds come at other times than at first, so it ignores deadlines and recalls the refusals instead. But this change has no refusal to recall. It runs after all that is known to have been decided, and so after the deposit. A transfer did the same if it was admitted beyond the cut.

**Fix.** Once all that was decided has been redone, the kernels are told to heed deadlines again (`Recalled::DEADLINES`). What is left then follows [the usual rule](../cut-offs.md).

**Cost.** A waiter that lost batches had paid in time, and of which no survivor has heard, may now fail as late. It is listed as in doubt either way.

**Limit.** A redo dates a credit by its window, which is up to 100 ms early.

**Test.** `late_funds_do_not_pay_a_change_whose_refusal_is_lost`.
