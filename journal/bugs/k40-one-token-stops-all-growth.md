# One token stored rows until the node was short of memory for everybody

**Fixed.** It covers K40, which an independent check of the guards showed on a real node.

## How it showed

One token stored 662 MB in its own actor. The exchange, in another app, could then open no contract on any kernel (D105).

## Cause

The rule for memory knew no principal, and stored state had no quota.

## Fix

Under rules 3 a kernel counts what each principal's calls of each method have stored. A node adds up its replicas' counts, and has every kernel restrain a principal that holds over four times
the room that is left until 70%. [The design](../sharing-memory.md) has the options.

## Test

`kernel/memory::a_principal_that_is_restrained_stores_no_more_by_any_way_and_others_do`, and `whoever_has_stored_most_is_stopped_first_and_before_memory_is_short` in the server.

## Cost

A crank that changes the size of the state updates one count. A principal that has stored nearly all of a secure cluster's state is stopped at about 58%, and not at 70%. What was stored before rules 3 counts against nobody.
