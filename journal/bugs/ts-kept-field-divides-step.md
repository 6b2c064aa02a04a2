# A TypeScript step that debits, keeps a field and takes the debit back is refunded

**Fixed.** An independent check of [the fix for idle steps](ts-idle-step-still-undone.md) found it.

The parts of a step before and after a kept change were compared one by one, and each was a change. A kept change to a row did the same, and could also hide a debit, whose refund was then dropped.

**Fix.** [Each member is followed through the whole step](../idle-steps.md), in fields and in rows.

**Test.** `a_typescript_step_is_judged_by_its_own_changes_and_a_doubt_is_left_to_the_operator`. Without the fix, `debit +count back` gained 100.
