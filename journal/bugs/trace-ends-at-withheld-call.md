# A trace ended at a withheld call that an operator had answered

**Fixed.** An independent check of the recovery found it.

- **It showed** after `incidents succeed` or `discard`. The client had its answer, but the trace had no outcome and called the call pending for good.
- **The cause.** A trace looked only for an answer from outside. An operator's comes as a command.
- **The fix.** A call is also answered by the batch that closes its incident. From either batch on, the trace takes the next reply whose source is the calling crank.
- **The test.** `a_trace_goes_on_where_an_operator_has_answered_a_withheld_call`.
- **The cost.** A trace that waits for an answer looks up each incident that is decided meanwhile.
