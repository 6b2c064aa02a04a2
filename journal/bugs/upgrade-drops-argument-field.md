# An upgrade could drop a field of an argument

Reproduction: `upgrade-drops-argument-field`

Found by the review of `72f2b53`.

## How it showed

A version renamed the field of a refund. An old task's undo then refunded nothing, and its client heard `failed`. A field that one version dropped and the next brought back as text failed an old timer.

## Cause

The check let a reader of an argument ignore a property. That also made the check intransitive, and only the active version was compared.

## Fix

An argument may not lose a property, and a map may not become a record. An integer may become a float only if no digit can be lost, and a `u128` no longer passes for an `i128`.
A result may still lose an optional field, but the new method then does not [stand in](rollback-half-applies-trade.md) for the old one, so old tasks call the old code.

## Test

`in_flight::a_module_that_would_misread_what_was_written_before_it_is_refused` failed without the fix. `apps::schema::tests` has each rule.

## Cost

Such upgrades are refused. To stop using a field, keep it and ignore it, or retire the method.

## Independent check

The check was read for renames, aliases and defaults. A rename changes the schema and is refused. A changed default touches only a field that a message leaves out, and the SDKs leave none out
unless the author says `skip_serializing_if`. The reproduction no longer shows the bug.
