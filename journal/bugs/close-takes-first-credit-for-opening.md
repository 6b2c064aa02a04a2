# A close took a half trade for an opening balance

**Fixed.** Found by an independent check of recovery and the close.

## How it showed

An actor's first call credited it and set a timer for the debit. The close had 100 too many.

## Cause

The sum of changes left out whatever an actor started with, even if that step sent something.

## Fix

That exception is gone. Only a request that ends in one step and sends nothing is left out.

## Test

`kernel/closes::a_credit_that_creates_its_actor_keeps_the_day_open_until_its_debit`.

## Cost

A day on which an actor is opened with amounts and a timer needs `--accept-difference`.
