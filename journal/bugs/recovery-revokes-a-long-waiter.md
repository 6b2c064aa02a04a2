# A redo refused a request for the age of its key

- **Found by** an independent check of the design.
- **It showed** when a transaction had waited for longer than the key window.
- **Cause.** It passed the door a second time, at the time of its decision.
- **Fix.** A redone request is admitted with no check. Keys age as they did, so one that was used again after its window gives both answers.
- **Test.** `redo_steps::a_key_that_has_expired_and_was_used_again_gives_both_answers` in `kernel/tests/kernel`.
- **Cost.** None.
