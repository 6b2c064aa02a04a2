# Reads of two actors showed two transactions in opposite orders

Reproduction: `two-reads-show-opposite-orders`

An independent check on real nodes found it once in 5,900 reads, and then in a fifth of the pairs that it aimed at the decisions.

## How it showed

Two transactions with different roots each change `a` and `b`. A read of `a` showed only the first, and a read of `b` at the same time only the second. It held for amounts and for rows.

## Cause

A fence held a kernel's outputs while it ran on, and stopped only readers of the same actor. So two reads could each be early at one root and late at the other.

## Fix

A fence stops its leader from running batches, the home's too. See [the design](../reads-at-one-moment.md), which also has its cost.

## Test

The story `reads_of_two_firms_do_not_show_two_sales_in_opposite_orders` forces it. The simulator's judge now compares the batches of all combined reads, and not only those of one actor.
