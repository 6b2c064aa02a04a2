# A TypeScript request that has only kept `this.note = undefined` stalls, where it should fail

**Fixed.** An independent check of kept changes found it. `96095e44` has it too. The books stay right.

**Cause.** For an optional field that is unset, `watchAssignments` sees no change, so none counts as kept. `hasChanged` later sees one.

**Fix.** By [the exact rules](../typescript-transactions.md#steps), there is one comparison, of the values as they are stored.

**Test.** `kept_fields::a_change_outside_any_step_stalls_a_failure_only_if_it_is_one_of_values`.
