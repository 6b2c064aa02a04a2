# A paused actor can still keep a failed workflow's undos waiting

**Fixed.** It was found by reading the code of [the withdrawal of calls](../all-undos-or-none.md).

A call that times out is looked for once, in its callee's lane and among the open transactions of that kernel. It is not found if a handler has forwarded it, if it lies deep in a very long lane,
or if the paused vat is so full that its sender keeps it in an outbox. The workflow then waits for the resume before it undoes, and the other parties' reservations stay until then. No answer is wrong.

**Fix.** The mail has an index of its calls, which is built only when somebody asks (`queue/mail/calls.rs`). A scan of a lane for each of its calls would be quadratic. The caller's own kernel is asked too, and drops a call in its outbox.
While a failed task waits, all kernels are asked again, ever less often. A forwarded call fails in a task that stands in for it, which sends its forwarder's undos. One whose forwarder has made a change with no undo is not withdrawn, since that would stall.

A withdrawn call's reply carries the call. If its handler has ignored the timeout and ended, the dead letter can thus be retried.

**Tests.** `a_call_is_found_deep_in_a_lane_and_in_an_outbox`, `a_forwarded_call_is_found_and_its_forwarders_step_is_undone` and `a_trade_stays_open_if_its_handler_has_ignored_a_timeout_and_that_call_was_withdrawn`.
