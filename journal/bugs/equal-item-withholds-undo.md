# A step's change to a list is not seen if a kept change adds or removes an equal item

**Fixed.** An independent check of undos found it, after [the first fix for lists](kept-list-change-misleads-undo.md).

An undo that was owed was not sent. Around a kept change, items were followed by their values, or else by their places. So a debit of one item and a credit of another could pass for a debit that was taken back.

**Fix.** Nothing guesses which item is which any more, in fields or in rows. If a step changes a list both before and after a kept change to it, [only sums count](../idle-steps.md#lists).
The undo is sent if they show a change. Otherwise a failure stalls with an incident, which lists the undo. It is never dropped.

**Test.** `no_order_of_own_and_kept_changes_to_a_list_has_an_undo_sent_or_dropped_wrongly`. The check's own script was lost, so it was not run again.

**Cost.** A step that moves an amount between two items, or changes only their texts, stalls if it fails and has kept a change to that list in between.
