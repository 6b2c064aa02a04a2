# After a rollback, old code copies a frozen card that another actor's view has returned, and the copy is thawed

**Fixed.** An independent check of [the rule for returned rows](returned-row-is-copied-unseen.md) found it.

The call got 200, and there was no incident. Only a method's run noted the rows that it read, so a view's result had no notes.

**Fix.** The `Reader`, which answers both, now notes them. A view's result for a handler gets the same notes as a method's. A client's read gets none.

**Test.** The ways that begin with `viewed` in `after_a_rollback_only_the_actor_that_copies_a_returned_row_is_stopped`, for an optional field and a migration.

**Cost.** It needs rules 3. An old view that a handler awaits pays the same fuel for those rows as a method, and is held back like one if its result has no room for the notes.
