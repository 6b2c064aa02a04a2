# A large TypeScript app searched for cycles in every crank

Reproduction: none but its test.

## How it showed

`deliveries::a_waiting_task_holds_neither_its_actors_state_nor_what_it_has_dropped` began to fail when two actors were added to its app: with 100 KB of state, a task took 10,338 bytes, and 3,831 with none.
An independent check of those additions looked into the task. It held none of the state, but some 600 more words all over the heap: the links that the engine's search for cycles had put in another order.

## Cause

A search was meant to begin once a crank had taken a megabyte beyond the snapshot. The glue asked `qjs_get_allocated_size` for the snapshot's size, which counts only in an allocator that the glue replaces.
So the megabyte included the app itself, and the tests' app had grown to nearly that. An app with more paid for a search in every crank.

## Fix

The glue asks `JS_ComputeMemoryUsage`, which gives the count that the engine compares. To move the new actors to another app was tried first, and would only have hidden the bug.

## Test

That test passes unchanged. `deliveries::a_large_app_searches_for_cycles_only_in_a_crank_that_takes_much_memory` has an app with 20,000 objects, and was seen to fail without the fix:
a sleep took 10,795,000 fuel, and now takes 294,000. It also demands that cycles are still freed.

## Cost

A crank may keep up to a megabyte of dead cycles, as was meant, and its task with it. No format changes. An app gets the fix when it is built again.
