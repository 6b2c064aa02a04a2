# An incident omits undos that were dropped for want of room

**Fixed in part.** An independent check of undo found it.

K22. Beyond 4,096 undos, or 1 MiB of them in one reply, undos were dropped. The request stalled, but its incident looked complete, so a repair by that list left the books off.

**Fix.** A dropped undo counts as a change with none. So [no undo is sent](../all-undos-or-none.md), and the incident says that those which it lists would not take back all that the request did.

**Tests.** `undos_that_do_not_fit_a_reply_or_its_receiver_fail_no_request_but_make_a_failure_stall` and `an_incident_says_that_the_undos_which_it_lists_are_not_all`.

**What remains.** What follows is [no proof](../second-reading-of-the-tests.md#known-issues-that-became-assumptions) that it must. The dropped undos themselves are not listed. A request may make any number of changes and still succeed (N218), and until it ends nobody knows whether their undos are needed.
To list them all, kernels would have to keep them all, but their memory is bounded (D88). So some must be dropped, and only the history has them. Nor can a request fail as it passes the limit, since one that would have succeeded must not.

`an_incident_lists_the_undos_beyond_the_limit` is expected to fail.
