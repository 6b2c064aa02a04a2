# A late message was delivered first in a redo

- **Found by** an independent check of recovery.
- **It showed** when its sender had been quiet since the cut. All requests before it were revoked.
- **Cause.** Only requests were put in order. A message ran as soon as it was there.
- **Fix.** [Each step waits for its turn](../redo-by-steps.md).
- **Test.** `redo_steps::a_message_that_was_on_its_way_at_a_late_cut_does_not_run_early` and `redo_order::a_request_that_has_overtaken_a_message_keeps_its_answer` in `kernel/tests/kernel`.
- **Cost.** None.
