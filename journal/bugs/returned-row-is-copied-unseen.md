# Old code returned a row to another actor, and the copy lacked its new fields

**Fixed in part.** Found by an independent check of the fix for K2. [The copy can still be made later](returned-row-is-still-copied.md).

## How it showed

After a rollback a deck asked another for a frozen card, and stored it thawed, behind a 200.

## Cause

Copies were looked for in arguments, and not in results.

## Fix

A result for an actor counts like an argument. One for a client does not, since nothing stores it.

## Test

`old_code_may_return_such_a_row_to_a_client_but_not_to_an_actor`.

## Cost

Such a delivery is held back even if its caller only reads the row. `ALLOW_REMOVAL` frees it.
