# A debit passed a credit at a split

Reproduction: `debit-passes-credit-at-a-split`

Found by an independent check of the clients' record against the promises.

## How it showed

One actor sent a credit and then a debit through `nearest`. If the receiver split or merged between them, the debit came first and became a dead letter.

## Cause

`nearest` chose the home or the branch for each message, and those have different lanes.

## Fix

A one-way message always goes to the home, and so does a call that must follow one. See [the design](../order-at-splits.md), which also has its cost.

## Test

`kernel/split_order::a_debit_follows_a_credit_across_a_split_or_a_merge`, with the debit as a message, a transaction's call and a workflow's.
