# Clients' calls to one slow actor had its neighbours' calls refused

Reproduction: `node/views::a_queue_that_is_full_of_calls_to_one_actor_takes_one_to_its_neighbour`

Who found it is not recorded.

## How it showed

It was found while trying variants of [hot-actor-starves-neighbours](hot-actor-starves-neighbours.md). With a leader's queue full of calls to one actor, a call to an idle actor got 429.

## Cause

A call is undecided until its first crank, and a leader lets 10,000 be so. One vat may queue as many. The reserve beyond that was only for other principals, and in an open cluster there are none.

## Fix

If most undecided calls are for a few actors, those for other actors get half of the reserve, and so do commands (`node/src/replica/serve.rs`).

The neighbour then still waited behind thousands of those calls, since a leader took 32 a batch while the hot vat rested. A kernel whose only work is resting no longer counts as behind.

## Test

That test. Without the fix the neighbour's call was refused. `fairness::costly_messages_wait_for_only_a_few_batches..` checks the second part.

With 15,000 calls that each spin out their fuel, on real processes and a very busy machine, no neighbour's call was refused. The longest wait was 2.6 and 2.7 s before the second part, and 1.3 s with it.
One more run with it, at a load average of 215 on 32 cores, gave 5.7 s.

## Cost

Such a queue can be half as long again. A neighbour's call still waits its turn behind those that came first.

## Independent check

The first fix looked for one actor with most of the calls. Beside two slow actors, the one with fewer counted as a neighbour, and its calls went into the reserve. Now each actor with about a tenth of the calls counts towards the flood
(`node/src/replica/leader/hog.rs`). `a_queue_that_is_full_of_calls_to_a_few_actors_takes_one_to_their_neighbour` tries two, three and five, and was seen to fail before that.

## Many slow actors

A sample of the queue could not find more than about ten actors, so beside twenty a neighbour's call was refused again. A leader now counts its undecided calls exactly, by actor and by method (`node/src/replica/census.rs`).
A call gets a place in the reserve if its actor or its method has at most half as much waiting as that of the average call, and under a sixteenth of what is left of the reserve.

`a_queue_that_is_full_of_calls_to_many_actors_takes_one_to_another_actor_or_method` tests both, and failed before. With one call to each of thousands of actors, another call of the same method is like all of them, and is refused with them.
The cost: a leader updates two small hash tables three times for each call, which was not measured.

## Since then

A fair queue has replaced the sample, the census and the reserve, and passes these tests. See [admission.md](../admission.md).
