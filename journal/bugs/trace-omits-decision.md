# A trace said `stalled` after an operator had let its request succeed

**Fixed.** An independent check of feeds and closes gave the lead.

- **The cause.** The outcome was taken from deliveries, and a decision is none.
- **The fix.** The trace takes decisions from the batches that it replays for the request's incidents.
- **The test.** `a_trace_has_the_outcome_that_an_operator_gave`.
- **The cost.** None.
