# A Rust migration that uses `..Default::default()` fails if that `Default` inserts rows

**Fixed.** An independent check of the SDKs left it as a lead.

Every call to an existing actor got 503. A migration's result is stored without its maps, so the SDK refused every row that it inserted, lest one be lost.

## Fix

A migration may insert exactly the rows that its struct's `Default` does, which are meant only for new actors (`sdk/src/first_rows.rs`). Any other row is still refused. A TypeScript migration's types have no tables.

## Test

`first_rows::a_migration_may_use_a_default_that_has_rows_but_may_add_none`.
