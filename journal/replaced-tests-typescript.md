# Tests that the exact rules replaced in TypeScript

These tested the guesses that [were deleted](typescript-transactions.md). All are in `crates/kernel/tests/kernel` unless they say otherwise.

| Test | It demanded | Now |
|---|---|---|
| `kept_fields::a_typescript_step_is_judged_by_its_own_changes_and_a_doubt_is_left_to_the_operator` | A field that is kept inside a step does not count, and a doubt stalls | `so_is_a_typescript_step_with_its_values_compared_as_they_are_stored`: the undo is sent exactly if the fields differ, and nothing stalls |
| `kept_fields::no_order_of_own_and_kept_changes_to_a_list_has_an_undo_sent_or_dropped_wrongly` | The same, for lists | Deleted, since no change to a field inside a step is kept |
| `kept_fields::a_typescript_step_can_keep_an_event_a_row_or_a_count_for_each_of_many_changes` | Fuel for 200 kept changes of four kinds, and the old rule | Fuel for 200 of eight kinds, and the new rule |
| `exact_undos::nor_has_a_typescript_step_that_changes_nothing`, case `keptField` | No undo after a kept `tries++` | No undo after a kept change that is taken back. The old case is `+count` above, with the other answer |
| `lost_updates::both_hold_in_typescript` (its joins), `an_arm_conflicts_only_if_it_overwrites_what_another_has_written`, `an_arm_that_assigns_a_field_conflicts_with_a_change_inside_it`, `an_arm_that_overwrites_a_member_of_a_field_conflicts` (expected to fail) | Some writes in arms conflict, and others pass | `an_isolated_typescript_method_writes_after_a_join_and_never_beside_an_open_await`: all fail, in either order of replies |
| `lost_updates::javascript_does_the_same_in_an_arm_as_outside` | Of an `@isolated` method | The same of an `@overlapping` one, since only that may write in an arm |
| `cancels::a_trade_can_be_cancelled_until_its_second_firm_has_been_asked` | Of Tidewater in TypeScript | Unchanged, of that same workflow, which is now `apps/tidewater/five/typescript` |
| `typescript/tests/mistakes/unmarked.ts` | The build refuses an unmarked method that waits | `marks.ts`. Such a method is a transaction, which `typescript_transactions` shows |
