# A callee that failed after its actor's `destroy` still published its event

Seed 43 of `random_transactions_have_a_serial_order_whatever_fails` found it, once every `destroy` left an end. Until then it took a type with a guard, which the oracle lacks.

An event that follows a `destroy` is moved before that actor's end. A later callee's event was moved too, and so across its own savepoint. When the callee failed, the end was dropped in place of the event.
Only the handler that has added an end now moves it. `a_callee_that_fails_after_its_actor_was_destroyed_leaves_no_event` shows it.
