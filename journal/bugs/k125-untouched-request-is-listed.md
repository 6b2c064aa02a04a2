# A forced recovery lists requests though nothing was lost

**No bug.** A review listed it as K125.

The incident says that lost batches *may* have run the request, and the request ends as usual. Where they called only the outside or answered only a client, every surviving byte is the same as where they never ran.
So a kernel that lists the one case must list the other. [The proof](answered-request-runs-again.md#what-no-fix-can-reach) has the two pasts, and `kernel/lost_traces` tests them.

Clients' receipts cannot clear a request either. A receipt shows that a batch ran, and the lack of one shows nothing.
