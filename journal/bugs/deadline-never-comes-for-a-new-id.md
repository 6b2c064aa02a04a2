# A deadline of `now + X` never came if each attempt made a new id

- **Found by** an independent check of the core, with no fault.
- **It showed** as a sale that was to wait for a second, was still open after twelve, and then took the buyer's money. It opened an order whose id was a counter, a random number or the time.
- **Cause.** A wait was known by its asker's id and all its parties. So each attempt had a new wait, with a new deadline.
- **Fix.** One whose deadline moves with the time is also known by its number, its asker's type, its period, and who is to pay what. At first we went by the payer alone, and [other waits got its deadline](next-bill-inherits-a-deadline.md).
- **What is left.** One whose payer, amount or period is also another in each attempt. To go by the number alone would give an unrelated wait a deadline that has passed, and refuse it early.
- **Tests.** `a_deadline_comes_though_each_attempt_has_another_asker_and_payee`. The same with `another_payer` is expected to fail.
