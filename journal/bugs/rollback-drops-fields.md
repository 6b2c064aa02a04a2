# After a rollback, any write dropped the newer version's fields

## How it showed

Version 2 froze a card, and was rolled back. A request of version 1 wrote the card back unchanged, and then ended as `failed`. After a roll forward the card was thawed.

## Cause

The kernel protected new fields only from code that was older than the active module. After a rollback the old code is the active module.

## Fix

[One rule](../old-code-and-new-rows.md) now compares the code's shape with the stored value's, whichever module is active.

## Test

`new_fields::code_that_was_rolled_back_to_does_not_drop_a_field_by_writing_a_row_back` and `a_rollback_does_not_free_it`.

## Cost

Without `merge`, the old version cannot change a value whose new fields are in use. A rollback no longer frees an old task that is held back for this.
