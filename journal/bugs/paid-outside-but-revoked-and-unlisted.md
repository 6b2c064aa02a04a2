# A request that a server outside had served was revoked

- **Found by** an independent check of recovery.
- **It showed** when its call was made in a lost batch. The client was told that it had no effect, and was paid twice.
- **Cause.** The redo had no answer for the call, so the request did not end as before.
- **Fix.** A request that has called outside is never struck. It waits with its call withheld, and the report lists that under `unanswered`.
- **Test.** `redo_effects::a_request_whose_call_outside_was_made_in_a_lost_batch_waits_for_an_operator` in `kernel/tests/kernel`.
- **Cost.** None.
