# A close lacked the amounts of a destroyed actor

**Fixed.** An independent check of closes and feeds found it.

## How it showed

A handler destroyed its account, and called the heir to credit 1,000. A close in between succeeded without them.

## Cause

A destroy did not set the bit that makes a trade.

## Fix

The kernel [adds up the changes](../adding-up-at-a-close.md) from the rows that each crank writes, however it came to write them.

## Test

`kernel/closes::the_amounts_of_a_destroyed_actor_keep_the_day_open_until_its_heir_has_them`.

## Cost

Each crank's writes are read once more.
