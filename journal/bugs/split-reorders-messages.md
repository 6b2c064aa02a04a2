# A split actor's messages arrived out of order

Reproduction: `split-reorders-messages`

Found by an independent check of the clients' record against the promises.

## How it showed

Requests that were made one after another had a split actor send to one receiver. Later messages arrived before earlier ones.

## Cause

Each branch sent in a lane of its own, and the receiver serves its lanes in turn.

## Fix

A handler that would send at a branch runs at the home. See [the design](../order-at-splits.md), which also has its cost, and the cases that remain.

## Test

`kernel/split_order::a_split_actors_messages_arrive_in_the_order_sent`
