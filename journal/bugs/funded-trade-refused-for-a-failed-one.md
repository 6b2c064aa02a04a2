# A funded trade was refused for one that failed

Reproduction: `funded-trade-refused-for-a-failed-one`

Found by an independent check of suspicions from reading. The same was found as `cancelled-request-refuses-next-payment`.

## How it showed

A firm had 100 all along. A trade of 100 was refused, since another transaction had reserved that and then failed, or had been cancelled.

## Cause

A refusal counted what undecided transactions had reserved.

## Fix

[Such a refusal waits until it is certain](../refusals-that-stand.md).

## Test

`kernel/true_endings`

## Cost

See there.
