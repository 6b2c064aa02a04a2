# A TypeScript step that keeps an event for each of 200 debits runs out of fuel

**Open.** An independent check of [the rule for idle steps](../idle-steps.md) found it. Built by 96095e44, that step succeeds.

Each `keepOnFailure` that follows a change copies the fields that are in hand, since nothing shows beforehand whether it will change them. With 200 entries a crank has fuel for 50 to 145 such rounds.
The request fails with no effect. One `keepOnFailure` after the loop works.

To stop copying after some rounds would count kept changes as the step's own again, which [made money](ts-kept-field-divides-step.md). A fix needs the engine to say which objects were written, and has not been tried.
