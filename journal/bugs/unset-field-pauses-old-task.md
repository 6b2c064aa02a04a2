# An optional field that was set nowhere paused the vat of an old task

**Fixed.** An independent check of apps found it.

## How it showed

Version 2 had a migration that lost nothing, and version 3 added `note: string | null`. A task of version 1 then paused its vat.

## Cause

The round trip was compared by bytes. Version 3's `up` wrote `note: null`, and the stored value had no such member.

## Fix

Both values are compared without the fields that the migration's schema shows to be unset.

## Test

`old_writes::an_optional_field_that_is_set_nowhere_holds_back_no_old_task`. It also requires the old behaviour under rules 2.

## Cost

It needs rules 3.
