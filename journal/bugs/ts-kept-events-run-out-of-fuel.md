# A TypeScript step that keeps an event for each of 200 debits runs out of fuel

**Fixed in part.** An independent check of [the rule for idle steps](../idle-steps.md) found it. Built by 96095e44, that step succeeds.

Each `keepOnFailure` that followed a change copied the fields that were in hand, since nothing showed beforehand whether it would change them. With 200 entries a crank has fuel for 50 to 145 such rounds.

**Fix.** As [in Rust](../kept-fields.md), the build clears the usual callbacks (`compiler/kept.mjs`): those that call only the SDK, and assign only to variables and to the actor's scalar fields.
No object is copied or compared for them. That covers events, messages, timers, rows and counts.

**Test.** `a_typescript_step_can_keep_an_event_a_row_or_a_count_for_each_of_many_changes`, which also has callbacks that must not be cleared.

**What remains.** A callback that calls a helper or writes into an object is still compared, so such a loop [runs out of fuel](../../checks/known-bugs/tests/money/ts-kept-events-run-out-of-fuel.py). The request fails with no effect, and one `keepOnFailure` after the loop works.
To stop copying once the step has changed something would miss that it takes the change back, which [made money](ts-kept-field-divides-step.md). The engine does not say which objects were written.

**Cost.** The build knows getters by their declarations. If one behind an interface changes an object of the fields, inside a cleared callback, that counts as the step's own change, as it did in 96095e44.
