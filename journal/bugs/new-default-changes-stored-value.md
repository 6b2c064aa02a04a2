# A new default changed a stored value that serde had left out

**Fixed.** An independent check of apps found it.

## How it showed

A limit with `#[serde(default)]` and `skip_serializing_if` was confirmed as `None`. A deploy changed only `Default`, and the stored limit became 100.

## Cause

The deploy check took `default` for a comment, except on a field that was being added.

## Fix

A member that either version may leave out must be read as the same value by both, or the deploy needs a migration (`apps/schema/notes.rs`). `schemars` omits a default that would be skipped, so the SDK now notes it in a comment.
Without that note, as in a generic type or an earlier SDK's module, a change from one skipped default to another is not seen.

## Test

`apps::schema::notes::tests::a_default_may_change_only_if_no_stored_value_relies_on_it`, which also requires that the earlier comparison sees nothing.

## Independent check

A default of `None` could still change, though values from before the field lack it. And a skipped struct could no longer gain an `Option`. Both are mended, with cases in `notes::tests`.

## Cost

It needs rules 3. To give an `Option` its first default now takes a migration, since values from before that field was added lack it.
