# `what-if` showed a payment that both sides made for only one

**Fixed.** Found by an independent check of closes and audits.

## How it showed

A candidate that only added an event seemed to have dropped a payment.

## Cause

The report leaves out what both sides do, but printed all of a side's lines if that left none. It also overlooked a line that one side had twice.

## Fix

Such a side now says that it does only what both do. Lines are paired one by one.

## Test

`what_both_sides_do_is_shown_for_both_or_for_neither`. It was not run on the old code, which had no such function. The reproduction was.

## Cost

None.
