# A payment was refused though its funds were confirmed in time

Reproduction: `short-though-funds-were-confirmed`

Found by an independent check of clients' records.

## How it showed

A deposit was confirmed 11 s before a payment's deadline, and its `Commit` came after that. The payment was refused as `Short`.

## Cause

A place in a line noted when the home had applied its funds. Freed holds and rights that came back from a branch counted as new funds too.

## Fix

`Commit` carries the root's time, and funds are dated by that. [The line's history](../cut-offs.md) counts them for that time. A refusal for funds that came too late first flushes the open parts' roots, like any other.

## Test

`kernel/decided::its_funds_have_come_in_time`

## Cost

Six bytes in each `Commit`.
