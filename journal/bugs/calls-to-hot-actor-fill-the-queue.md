# Clients' calls to one slow actor had its neighbours' calls refused

Reproduction: `node/views::a_queue_that_is_full_of_calls_to_one_actor_takes_one_to_its_neighbour`

## How it showed

It was found while trying variants of [hot-actor-starves-neighbours](hot-actor-starves-neighbours.md). With a leader's queue full of calls to one actor, a call to an idle actor got 429.

## Cause

A call is undecided until its first crank, and a leader lets 10,000 be so. One vat may queue as many. The reserve beyond that was only for other principals, and in an open cluster there are none.

## Fix

If most undecided calls are for one actor, those for other actors get half of the reserve, and so do commands (`node/src/replica/serve.rs`).

## Test

That test. Without the fix the neighbour's call was refused.

## Cost

Such a queue can be half as long again. Calls to several slow actors, of which none has most, can still fill it.
