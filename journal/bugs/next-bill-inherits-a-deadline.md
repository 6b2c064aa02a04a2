# The next bill got the deadline of one that was overdue

- **Found by** an independent check of [another fix](deadline-never-comes-for-a-new-id.md), with no fault.
- **It showed** in a transaction that collects one buyer's bills, and skips those that are overdue. When the first was, the second was refused ten seconds early.
- **Cause.** A wait was known by its number, its asker's type and its payer. The second bill had become the first wait.
- **Fix.** A wait is known by its asker and all its parties again. One with other ids is the same only if it has the same *shape*: that number, type and payer, and the same amounts and period.
  The period alone is not enough, since each of some evenly spaced bills is asked for just when the last is overdue. So at the deadline a second check runs a millisecond before the first attempt's time. A deadline that does not move with it loses its shape. No stored field is new.
- **Cost.** One more attempt, up to its wait, for a transaction that has read the time and is still waiting at its deadline.
- **What is left.** Bills with the same asker and the same parties, as before that fix.
- **Tests.** `the_next_bill_does_not_get_the_deadline_of_one_that_is_overdue`. `the_next_bill_has_its_own_deadline_though_its_asker_and_parties_are_the_same` is expected to fail.
