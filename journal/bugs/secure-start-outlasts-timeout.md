# A secure node that had just started held requests beyond their time limit

**Fixed.** An independent check of the promises found it. With `Prefer: wait=1`, the answer came after 8 s, against D14 and N8.

- **The cause.** A node that has been away first asks what was revoked. Connections and requests waited for that before their own time began.
- **The fix.** That wait now counts against the request's limit, and ends with 503. A new connection waits at most half a second before it is read.
- **The test.** `a_node_that_waits_for_news_of_revocations_keeps_to_a_requests_time_limit`. It came with the fix. Before that, the check's script showed it on real nodes.
- **The cost.** A client that sends much during the wait is charged as a stranger, and may have to connect again. The lines of a batch that was already open when the node was paused still wait for it.
