# Funds that came after the deadline paid a waiter

- **Found by** an independent check of the core.
- **It showed** when 7,400 of 10,000 changes were made by a deposit that was sent after their deadline. An older place that ended late, a second asset, and a small early credit beside a large late one did the same. A short transfer was then called `Late`, and blamed a healthy firm.
- **Cause.** A place had the time of its wake only if funds had woken it directly, and one with none counted as in time. Only one asset was asked about.
- **Fix.** [One rule for the last try](../cut-offs.md), for every asset that has a place.
- **Test.** `cut_offs::late_funds_pay_nobody_however_many_wait`, `an_older_place_counts_if_it_was_there_at_the_deadline`, `a_small_early_credit_does_not_make_a_late_deposit_timely` and `a_transfer_behind_one_with_the_same_deadline_is_short_and_not_late`.
