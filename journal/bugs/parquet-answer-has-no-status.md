# In `crank history parquet`, the row that `answered` a forwarded request has no `status`, `result`, `failure`, actor or method

**Open.** An independent check of feeds and closes found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/feeds/parquet-answer-has-no-status.py) is expected to fail.

In `crank history parquet`, the row that `answered` a forwarded request has no `status`, `result`, `failure`, actor or method. So
`select status, count(*) from deliveries where answered is not null` finds 0 failed and 0 returned of 5 and 5 that clients were told.

Promises: D96 and N199. docs/operations/auditing.md: "its `status` with `result` or `failure` if it answered".
Takes: no fault. A public method that ends in `.forward()` to an actor of another vat, as in the SDK's guide.
Cause: crates/kernel/src/crank.rs, `deliver`: a `Reply(Waiter::Client)` goes to `finish_request` and sets no `trace.outcome`.
Traces make up for that (audit/src/trace/mod.rs, `into_trace`), but audit/src/tables/mod.rs, `Files::add`, does not.
Control: the same calls, awaited and not forwarded.
