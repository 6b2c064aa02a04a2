# A handler that has outlived its actor reads the successor, emits into its feed, or waits in vain

**Fixed.** An independent check of [the rule for destroy](old-handler-debits-successor.md) suspected all three.

- An isolated handler was only overtaken by a `destroy`. It could change nothing, but could read the next actor of that name, and answer with that.
- An overlapping handler could emit events in the successor's name.
- A handler that waited for a condition saw its type's `Default` until the timeout, whatever the successor wrote.

**Fix.** Under rules 3 an isolated handler is marked as outlived too, and finds no state. To emit, or to look at a condition, fails such a handler once its name is in use again.

**Tests.** `nor_does_an_isolated_handler_read_the_successor`, `a_handler_that_waits_through_a_destroy_may_go_on_but_not_reach_the_successor` and `a_wait_for_a_destroyed_actors_fields_fails_once_it_has_a_successor`.
