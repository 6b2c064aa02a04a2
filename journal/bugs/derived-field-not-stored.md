# A field that was set to the value that its migration derives was not stored

Found by an independent check of [the rule for old code](../old-code-and-new-rows.md). It is fixed, in both languages.

## How it showed

A migration gave a purse of 100 coins a limit of 100. New code set the limit to 100, which was confirmed. After a rollback, old code added 900 coins. The new version then read a limit of 1,000, though its `merge` keeps the limit.

## Cause

An SDK stored an actor's fields only if they differed from what it was given, and it was given the result of `up`. So the stored value kept its old shape, and `merge` never ran.

## Fix

A type with a migration of its fields stores them after any method that may have set one, as it always did a row. If no value has changed, that is no effect: it needs no undo, and causes no conflict.

## Tests

`new_fields::a_field_that_is_set_to_the_value_that_up_derives_is_stored`, and its twin for TypeScript.
