# The folder of `crank snapshot --history` was open to all users

**Fixed.** Found by an independent check of backups and upgrades.

## How it showed

A secure cluster's whole history could be read by every user of the machine.

## Cause

It was not made by `create_privately`, as the folders of other exports are.

## Fix

It is now. No other command makes a store directly.

## Test

`the_history_of_all_days_is_private_and_gives_an_earlier_one_without_the_cluster`.

## Cost

None.
