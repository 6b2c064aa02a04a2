# After a rollback, a timer that adds 1 to each row pauses its vat as a "copy", though it moves nothing and the migration has the manual's `merge`

**Fixed.** An independent check found it.

After a rollback, a timer that adds 1 to each row pauses its vat as a "copy", though it moves nothing and the migration has the manual's `merge`.

The rows hold 1 and 2, so the first now looks as the second did. On 96095e44 the timer runs, and the frozen card stays frozen.

Promises: N89 (`merge` gives what is stored when old code overwrites a value), D52, D53.
Takes: a migration that adds a field, a row that uses it, and a rollback. The control's rows hold 1 and 5.
Cause: crates/kernel/src/crank/old_writes/copies.rs takes any written value that equals a row which was read for a copy of it, even under a key that was itself read.

## Fix

A row that was read and overwritten counts as a copy only if such rows have exchanged their values. It needs rules 3.

## Test

`old_writes::a_row_that_is_updated_to_what_another_was_is_no_copy`.
