# Tests replaced with the Rust SDK's guesses

| Test | Demanded | Now |
|---|---|---|
| `lost_updates`: `two_arms_that_each_read_wait_and_write_conflict_and_others_do_not`, `a_join_that_loses_no_update_goes_through`, `a_helper_that_overwrites_a_changed_member_or_list_conflicts`, the Rust half of `an_arm_conflicts_only_if_it_overwrites_what_another_has_written`, and two that were expected to fail | An isolated arm that overwrites another's write stalls, and others go through | `an_isolated_rust_method_writes_after_a_join_and_never_beside_an_open_await`: every write in an arm fails, in either order of replies, and leaves the total as it was. A write after the join goes through |
| `kept_fields`: `a_rust_step_with_an_undo_is_refused_if_it_may_have_kept_a_field` | Such a step panics | Deleted with that guess. `a_rust_step_is_undone_exactly_if_its_fields_differ_whatever_it_keeps` has two cases in which the field counts as the step's |
