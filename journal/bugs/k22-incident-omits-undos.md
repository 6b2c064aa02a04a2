# An incident omits undos that were dropped for want of room

**Fixed in part.** An independent check of undo found it.

K22. Beyond 4,096 undos, or 1 MiB of them in one reply, undos were dropped. The request stalled, but its incident looked complete, so a repair by that list left the books off.

**Fix.** Under rules 3 a note travels in their place (`tasks/dropped_undos.rs`). The failure and the incident say that undos are missing, and that the request's trace has their changes.

**Test.** `undos_that_do_not_fit_a_reply_or_its_receiver_fail_no_request_but_make_a_failure_stall`.

Such a request also [withholds its undos of amounts](k23-debit-refunded-credit-stays.md) unless they balance, since a dropped one may be their other half.

**What remains, and why no fix is possible.** The dropped undos themselves are not listed. A request may make any number of changes and still succeed (N218), and until it ends nobody knows whether their undos are needed.
To list them all, kernels would have to keep them all, but their memory is bounded (D88). So some must be dropped, and only the history has them. `an_incident_lists_even_those` is expected to fail.
