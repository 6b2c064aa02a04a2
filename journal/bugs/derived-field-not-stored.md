# A field that is set to the value that its migration derives is not stored

Found by an independent check of [the rule for old code](../old-code-and-new-rows.md). It is open, in both languages.

## How it shows

A migration gives a purse of 100 coins a limit of 100. New code sets the limit to 100, which is confirmed. After a rollback, old code adds 900 coins. The new version then reads a limit of 1,000, though its `merge` keeps the limit.

## Cause

This is from reading. An SDK stores an actor's fields only if they differ from what it was given, and it was given the result of `up`. So the stored value keeps its old shape, and `merge` never runs.
No fix has been tested. One idea is that a type with a migration of its fields always stores them after a method that may change them.

## Tests

`new_fields::a_field_that_is_set_to_the_value_that_up_derives_is_stored`, and its twin for TypeScript, are expected to fail.
