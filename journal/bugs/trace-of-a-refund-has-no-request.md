# The trace of a cancel's refund had no request

- **Found by** an independent check of the operator's tools.
- **It showed** as "request unknown" and "has no outcome here", when an auditor traced the delivery that had given an amount back.
- **Cause.** The causes of that delivery end at the cancel, which a client has ordered, and not at the request.
- **Fix.** A trace that begins at a cancel is replaced by that of the request which the command names (`audit/src/trace/cancelled.rs`). A redone cancel has no command, so its request is found among the inputs, by the tag that the handler log gives its step. A first try took the request that it leads to finish, but a withdrawn wait finishes none. A redone cancel of a request from before an upgrade is still not named.
- **Test.** `the_trace_of_what_a_cancel_has_done_is_that_of_its_request` in `audit/tests/explain/stories.rs`.
- **Cost.** Such a delivery takes two traces. For a redone cancel, the inputs of all kernels may be read.
