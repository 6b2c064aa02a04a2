# A TypeScript step that keeps an event for each of 200 debits runs out of fuel

**Fixed.** An independent check of [the rule for idle steps](../idle-steps.md) found it. Built by 96095e44, that step succeeds.

Each `keepOnFailure` that followed a change copied the fields that were in hand, since nothing showed beforehand whether it would change them. With 200 entries a crank has fuel for 50 to 145 such rounds.

**A first fix** had the build clear the usual callbacks, and left those that call a helper or write into an object.

**Fix.** By [the exact rules](../typescript-transactions.md#steps), a field that is changed inside a step is that step's, so nothing is compared around a kept change.

**Test.** `kept_fields::a_typescript_step_can_keep_something_for_each_of_many_changes`.
