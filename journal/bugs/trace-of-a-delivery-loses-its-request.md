# The trace of a delivery lost its request

- **Found by** an independent check of closes and audits.
- **It showed** as "request unknown" for a request whose first run had met a lock.
- **Cause.** Only the first delivery was asked whether it had admitted a request.
- **Fix.** The admission is looked for among all of them. A trace by request begins at the first run too.
- **Test.** `a_trace_has_its_request_all_its_events_and_timers_and_nothing_pending` in `audit/tests/explain/stories.rs`.
- **Cost.** None.
