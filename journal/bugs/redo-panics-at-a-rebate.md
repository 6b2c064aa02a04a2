# A recovery panicked if a lost step credited what its request had debited

Found by an independent check of the operator's tools.

**How it showed.** Six payments each debit a buyer, and send a message whose handler credits that buyer a rebate. The handler's kernel loses its last batches. `crank recover` then panicked every time, with "index out of bounds" in `redo/src/waves.rs`.

**Cause.** A lost step's changes count for every step of its request. So one step had a credit and then a debit on one account. The debit counted on that credit, but only earlier steps' credits were there to wait for.

**Fix.** A debit that earlier credits do not cover waits for all earlier steps on its account.

**Tests.** `a_step_may_debit_what_a_lost_step_of_its_request_credits`, and `a_debit_that_counts_on_its_own_steps_credit_waits_for_all_before_it`.
