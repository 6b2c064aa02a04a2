# Late funds paid a change whose home had kept no history

- **Found by** an independent check of [the rule for deadlines](../cut-offs.md).
- **It showed** as an `apply` or a `hold` that was made with a deposit from two seconds after its deadline: while it waited for a recall, for a second asset, after its deadline had been moved, or when its root took its place late.
- **Cause.** A home that had no history from that deadline on took it that nothing had come.
- **Fix.** [A change that its home cannot show to be in time fails as late](../cut-offs.md#what-the-home-cannot-show). A waiter has a place at every asset that it needs, also during a recall. [Narrower ways were closed later](late-funds-without-a-place.md).
- **Test.** In `cut_offs.rs`: `a_change_that_waits_for_a_recall_goes_by_the_funds_at_its_deadline`, `late_funds_do_not_count_of_an_asset_that_it_did_not_lack_at_first`, `a_deadline_that_has_moved_is_not_met_by_later_funds`, `a_change_whose_root_has_not_heard_of_its_refusal_in_time_is_not_paid_by_late_funds` and `nor_is_one_whose_first_try_arrives_long_after_its_deadline`.
