# A waiter was refused for a debit that never committed

- **Found by** an independent check of the core.
- **It showed** when a transaction that later failed had reserved funds over a waiter's deadline, and either a deposit came afterwards or an older waiter slept because of that reservation.
- **Cause.** The late deposit dated the place. And a refusal waited for open debits only if the change was short by itself, without the older places.
- **Fix.** [One rule for the last try](../cut-offs.md). If it would be covered but for reservations, it waits for the asset's lock.
- **Test.** `cut_offs::a_debit_that_fails_does_not_count_and_nor_does_a_late_deposit` and `nor_does_it_count_behind_an_older_waiter`.
