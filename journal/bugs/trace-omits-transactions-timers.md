# A trace left out a transaction's timers

- **Found by** an independent check of clients' records.
- **It showed** as a timer that was pending for ever, or not mentioned, though it had run.
- **Cause.** An alarm, or the answer to a call outside, was expected in the vat whose turn had set it. And a timer that is due when its commit arrives rings in that very batch, where nobody looked.
- **Fix.** An alarm is looked for in its own vat, an answer in its handler's, and such a timer from its own batch on.
- **Test.** `a_trace_has_its_request_all_its_events_and_timers_and_nothing_pending` in `audit/tests/explain/stories.rs`.
- **Cost.** None.
