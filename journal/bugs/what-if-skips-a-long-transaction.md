# What-if could not try a long transaction at a busy actor

- **Found by** an independent check of the operator's tools.
- **It showed** as "6 deliveries could not be tried" from `what-if --check` with the very module that ran, on half of all busy days.
- **Cause.** A long transaction goes on from its last step, but its rehearsal runs from the start. If another transaction had since emitted an event at an actor that the first had passed, the rehearsal waited to ask that one's root, and so had no result. By reading, a message that had come since, or a vat that was parked since, did the same.
- **Fix.** A rehearsal waits for none of these, like a repeated step (`RunState::follows_others`). Where the real run must wait, nothing is compared anyway.
- **Test.** `a_long_transaction_is_tried_though_others_have_come_to_an_actor_that_it_has_passed` in `audit/tests/explain/candidates.rs`.
- **Cost.** None.
