# Two bugs of old TypeScript code showed in Rust too

**Fixed.** An independent check of earlier leads found it.

## How it showed

[A dropped write](old-write-to-fields-is-dropped.md) and [a needless pause](unset-field-pauses-old-task.md) showed in Rust too.

## Cause

The same as theirs.

## Fix

Both fixes are in the kernel. In Rust the write is refused, and not merged.

## Test

`old_writes::an_assignment_of_the_value_that_was_shown_is_merged_or_refused` and `old_writes::an_optional_field_that_is_set_nowhere_holds_back_no_old_task`.

## Cost

The same as theirs.
