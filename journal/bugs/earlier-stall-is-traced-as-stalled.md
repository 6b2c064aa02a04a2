# The trace of a stall from before an upgrade lacked the operator's decision

- **Found by** an independent check of the operator's tools.
- **It showed** as a trace that said "stalls" for a request that had been made to succeed.
- **Cause.** A decision is no delivery, and only deliveries were joined to the old program's trace.
- **Fix.** The decision is handed on too, and is the outcome.
- **Test.** `format_upgrade::traces::an_earlier_stall_is_traced_to_the_outcome_that_an_operator_has_given_since`.
