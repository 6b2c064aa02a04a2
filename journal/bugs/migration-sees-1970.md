# `new Date()` gave 1970 in a migration

**Fixed.** An independent check of apps left it as a lead.

## How it showed

`new Date()` in a TypeScript migration gave 1970, where `Date.now()` was refused.

## Cause

The engine reads the time itself, and a migration is given none.

## Fix

A migration that has read the time fails.

## Test

`old_writes::a_migration_that_asks_for_the_date_fails`. It was not run without the fix.

## Cost

A migration that [discards the time](ts-migration-with-defaults-shuts-actors.md) failed too, until that was fixed.
