# A failed request leaves a TypeScript record in the order that its step gave it

**Fixed.** An independent check of [the fix for idle steps](ts-idle-step-still-undone.md) found it.

A step that only reordered a record's members counted as idle, so its undo was dropped, but the new order was stored.

**Fix.** To send the undo would make money where the order means nothing, and nothing shows which is meant. So [the request stalls](../idle-steps.md), and its incident lists the undo.

**Test.** `a_typescript_step_is_judged_by_its_own_changes_and_a_doubt_is_left_to_the_operator`. Without the fix, `turn` was `failed`.

**Cost.** 96095e44 sent that undo by itself. A step that also changes a value, such as a count of turns, still has it sent.
