# Old code's own write was put back if a new optional field was set beside it

**Fixed.** An independent check of apps found it.

## How it showed

After a rollback, old code reordered a `Record`, or set an old member to `null`, in a field that had a new optional member set inside it. It got 200, and nothing changed.

## Cause

The kernel took such a field for unchanged, and put the earlier bytes back to keep the new member.

## Fix

The kernel keeps the bytes that were written, and adds the unknown members to them (`apps/schema/outline/edit.rs`).

## Test

`old_writes::old_code_keeps_its_own_order_and_nulls_and_the_nulls_of_new_fields`. It also requires the old behaviour under rules 2.

## Cost

It needs rules 3.
