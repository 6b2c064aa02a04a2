# A kept change to a list makes a step's undo be sent wrongly, or withheld

**Fixed.** An independent check of [the rule for idle steps](../idle-steps.md) found it.

A list's items were paired by their places. A step that debited an item twice around a kept `push` stalled, and one that took its debit back after a kept sort was refunded. A field that became -0 counted as changed too.

**Fix.** Around a kept change to a list, [only sums over its items count](../idle-steps.md#lists), in fields and rows. The first step is refunded. The second stalls and moves no money,
since a transfer between two items can leave the same values. -0 equals 0.

A first fix followed items by their values. It still refunded an idle step if the kept change both moved and changed its item, and it [confused equal items](equal-item-withholds-undo.md).

**Tests.** The cases with `draw` and `levy` in `a_typescript_step_is_judged_by_its_own_changes_and_a_doubt_is_left_to_the_operator`, and
`no_order_of_own_and_kept_changes_to_a_list_has_an_undo_sent_or_dropped_wrongly`. -0 has no test.

**Cost.** That stall needs an operator. A kept change that comes before or after all of the step's own changes to the list causes none.
