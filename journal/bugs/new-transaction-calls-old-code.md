# A newer version's transaction had its calls run by an older one

Reproduction: `new-transaction-calls-old-code`

Found by an independent check of the kernel.

## How it showed

After a rollback, a timer of the newer version called a method whose older result lacks a field, and booked a wrong fee.

## Cause

A transaction's call was routed like a one-way message, whose result does not matter.

## Fix

It is routed as a call.

## Test

`kernel/upgrades/callees`

## Cost

None.
