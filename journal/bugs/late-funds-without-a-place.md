# Late funds paid a change that had no place

- **Found by** reading, and in its last form by an independent check of the core.
- **It showed** as an `apply` or a `hold` that was made with funds from after its deadline. Its first try had arrived just after that; or it had had its funds while a later change waited; or a branch had taken the credit before it heard of the recall; or an earlier change had waited until then.
- **Cause.** With no place there is no history, and the home went by the present. Rights came back with no date.
- **Fix.** Every account keeps the time of its latest credit, and a branch sends that with its rights. A change fails as late if such a credit has come since its deadline. A transaction that waits takes places for its earlier changes too, so those are still decided exactly. [A merge is left](../cut-offs.md#limits).
- **Tests.** In `cut_offs.rs`: `a_first_try_that_arrives_just_after_its_deadline_is_not_paid_by_late_funds`, `a_change_that_had_its_funds_while_a_later_one_waited_goes_by_those_at_its_deadline`, `a_credit_at_a_branch_that_has_not_heard_of_the_recall_counts_only_if_it_is_in_time` and `a_change_whose_deadline_has_passed_during_an_earlier_wait_is_not_paid_by_late_funds`.
