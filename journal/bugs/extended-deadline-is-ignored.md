# A wait ended at a deadline that had been extended

Reproduction: `extended-deadline-is-ignored`

Found by an independent check of the kernel.

## How it showed

A contract's due time was extended while `settle` waited. Its last run read the new time, and was refused at the old one.

## Cause

A wait kept its first deadline, since that may be `now + X`.

## Fix

It does so only if a handler has read the time by then. **In a transaction that has, an extension is still ignored:** the kernel cannot tell it from a deadline such as the end of the day, which would never come.

## Test

`kernel/places::it_lasts_until_a_deadline_that_has_been_extended`

## Cost

None.
