# A kept change to a list makes a step's undo be sent wrongly, or withheld

**Fixed in part.** An independent check of [the rule for idle steps](../idle-steps.md) found it.

A list's items were paired by their places. A step that debited an item twice around a kept `push` stalled, and one that took its debit back after a kept sort was refunded. A field that became -0 counted as changed too.

**Fix.** Around a kept change, items are followed by their values, in fields and rows. The first step is refunded. The second stalls and moves no money, since two items may be equal. -0 equals 0.

**Test.** The cases with `draw` in `a_typescript_step_is_judged_by_its_own_changes_and_a_doubt_is_left_to_the_operator`. They were written with the fix, after the reproduction had shown the bug. -0 has no test.

**What remains.** Items are still paired by their places if over 16 are changed at once, or if the kept change both moves and changes the step's item. An idle step can then be refunded. A step that leaves several items changed around a kept `push` still stalls.
