# A split actor refused a funded trade for one that failed

Found by reading, while [reservations](../reservations.md) were designed.

## How it showed

A split firm had earned 1,000 at a branch, and its home had recalled those rights. An open trade had set all of it aside. A second trade of 600 was refused at once, although the first then failed.

## Cause

[A refusal is in doubt](../refusals-that-stand.md) if the change would fit without the open debits. The home took those from the account's `outgoing`. That also counts rights which were lent, and counts those which came back as negative.
So rights that a branch had earned hid as much of the open debits.

## Fix

An actor that has ever split adds up what the holders of the asset's lock have set aside.

## Test

`kernel/scarce_assets`: `a_trade_is_refused_for_open_debits_only_if_those_settle`

## Cost

Such a refusal looks at each open part of its asset.
