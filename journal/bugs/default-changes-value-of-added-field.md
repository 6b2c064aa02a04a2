# A deploy still changes a stored value: a card with no limit gets one of 100, if it was stored before `limit` was added

**Fixed.** An independent check found it.

A deploy still changes a stored value: a card with no limit gets one of 100, if it was stored before `limit` was added.

Version 2 adds `limit: Option<u64>` to a state with `#[serde(default)]`, and the card reads as unlimited. Version 3 changes only code. Version 4 gives new cards a limit.

Promises: N85, D52, D55, and docs/guide/upgrades.md ("Existing values have it unset, whatever a new actor begins with").
Takes: three deploys. The control is a card that version 2 has stored.
Cause: `other_default` in crates/kernel/src/apps/schema/notes.rs takes a member whose schema has a `default` for one that is never left out.
Values from before it was added lack it, and version 1 is no longer kept to be compared.

## Fix

A stored member whose default is `None` may be missing from older values, so another default for it needs a migration. It needs rules 3.

## Test

`apps::schema::notes::tests::a_default_may_change_only_if_no_stored_value_relies_on_it`, in its case "it may be new".
