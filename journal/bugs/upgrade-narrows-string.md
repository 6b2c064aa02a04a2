# An upgrade could narrow a string

Reproduction: `upgrade-narrows-string`

Found by the review of `72f2b53`.

## How it showed

A field went from `String` to `IpAddr` with no migration, and an actor whose value did not parse could no longer be read.

## Cause

The check took a string's `format` for a comment. Some types, such as `SocketAddr`, have no format at all.

## Fix

A reader that has a format takes only strings of that format. Where a schema has none, the Rust SDK [asks the decoder](upgrade-narrows-map-keys.md) what it expects, and makes that the format.

## Test

`in_flight::a_module_that_would_misread_what_was_written_before_it_is_refused`, `apps::schema::tests`, and `schema::tests` in the SDK. The first failed without the fix, at an earlier case.

## Cost

Such upgrades are refused unless they have a migration.

## Independent check

A `String` could still become a type with `#[serde(try_from = "String")]`, whose schema is the same. `#[data]` now marks a type that is made in that way from a string or a number, so that change needs a migration
(a new case of the test above, which was not run without the mark). No schema can show that such a check has become stricter. A rollback makes the actor readable again, since nothing is overwritten.
