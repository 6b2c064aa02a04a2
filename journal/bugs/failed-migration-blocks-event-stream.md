# One guard's `migration_failed` blocked a kernel's event stream

**Fixed.** An independent check of the API gave the lead.

- **The cause.** It is a 503, so it was taken for trouble with the whole kernel. The events before that actor's were held back too, and the error named no way on.
- **The fix.** The stream goes up to that actor's event, and names the actor and the cursor that passes over it, as for any guard that fails. To skip it unasked would be a gap.
- **The test.** `a_failed_migration_holds_up_only_its_own_actors_events`.
- **The cost.** None.
