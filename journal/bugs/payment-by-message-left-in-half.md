# A redone request's message failed, and nothing said so

- **Found by** an independent check of recovery.
- **It showed** when the delivery had rested on a lost request. The payer was debited, and the credit was a dead letter.
- **Cause.** A request was judged by its answer, and not by what became of its messages and timers.
- **Fix.** Those are steps of the request. If their first run survives, a difference revokes the whole request. If it is lost, nobody knows whether it succeeded, so a new dead letter is listed as an `incident`.
- **Test.** `redo_effects::a_lost_delivery_that_is_now_a_dead_letter_is_listed` in `kernel/tests/kernel`.
- **Cost.** None.
