# After a rollback, a view that returns very many rows to a handler pauses its actor

**Ended** by [an exact rule](../new-fields-belong-to-the-key.md). What follows is the account from before it. An independent check of [the fix for viewed rows](viewed-row-is-copied-unseen.md) found it, and that fix caused it. Nothing is lost.

**Cause.** A reply notes a hash for each row that has a newer version's fields. If the result and those notes together pass 1 MiB, as with 30,000 small rows, the actor is held back until that version is deployed again.

**Why the fix stays.** Without the notes, old code copies such a row and drops its new fields in silence, which is worse. No way to make the notes smaller was tried.

**Test.** Its reproduction is expected to fail.
