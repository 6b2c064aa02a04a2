# A root kept its reservation while it waited behind a dead kernel

Found by an independent check of reservations.

## How it showed

A root had reserved 50 of a split firm's cash, and then met a lock of a transaction whose root was dead. A transfer that needed that cash slept on, and was refused at its deadline.

## Cause

`Record::holds_any` counted the tape, locks and holds, but not reservations, which are kept apart from the record. So the root passed for one with nothing to let go of. The same test decides whether a call behind older messages lets go, and whether a restarted root still runs.

## Fix

`holds_any` counts open reservations. It takes their table as an argument, so no caller can leave them out. Reservations have since [been taken out](../reservations.md#why-they-were-taken-out).

## Tests

- `kernel/letting_go::one_that_waits_for_the_lock_of_a_dead_root_lets_go_of_its_hold`
- `kernel/letting_go::a_call_behind_a_message_that_waits_for_a_paused_actor_lets_go_of_its_hold`
