# A trace from before an upgrade calls a transaction's timer pending, though it has fired

**Open.** An independent check of the operator's tools found it. `an_earlier_trace_has_a_transactions_timer_that_has_fired` is expected to fail.

The part of a trace from before an upgrade is the old program's answer, and that of format 7 [omits such timers](trace-omits-transactions-timers.md). This program cannot run those batches.
It could ask the old program for the deliveries that follow the timer's due time, and trace the one that names that cause.
