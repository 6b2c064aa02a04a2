# An old task copied a row that new code had returned, and the copy lacked its new fields

**Fixed.** An independent check of [the fix for old code's replies](returned-row-is-copied-unseen.md) found it.

## How it showed

A task waited through an upgrade, asked another deck for a frozen card, and stored it thawed, behind a 200.

## Cause

Only what old code returned was looked at. Here new code returned the whole row, and the old task passed over the field.

## Fix

A reply to old code is searched for values that look like newer rows of its maps, and that it could not remove. Those are under [the rule for copies](k2-copy-drops-new-field.md), with its limits.

## Test

`an_old_task_does_not_copy_a_row_that_new_code_has_returned`, for an optional field and a migration, across a wait and through a relay. Without the fix nothing was held back.

## Cost

It needs rules 3. For each map that a newer version has changed, old code pays 128 fuel for each byte of each object and list in a reply.
