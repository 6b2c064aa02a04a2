# Old TypeScript code turned a stored `null` into `undefined`

**Fixed.** It was known, and an independent check of apps showed it on a cluster.

## How it showed

A new field `limit?: number | null` was confirmed as `null`. After a rollback and one write it was `undefined`.

## Cause

Every null member counted as unset, since Rust writes one for each `None`.

## Fix

Null counts as set for the names that some release's TypeScript can tell from `undefined` (`names_with_own_null`). It then stays in an actor's fields, and guards a row, like any other value.

## Test

`old_writes::old_code_keeps_its_own_order_and_nulls_and_the_nulls_of_new_fields`. It also requires the old behaviour under rules 2.

## Independent check

`limit?: number` could become `limit?: number | null` with no migration, and old code then read null as `undefined`, in state and in messages. The two now differ (`a_null_counts_only_where_code_can_tell_it_from_nothing`).

## Cost

It needs rules 3. It goes by name, so a plain `T | null` of the same name elsewhere in that value is guarded too.
