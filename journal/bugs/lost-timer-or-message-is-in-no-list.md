# A timer or a message that only lost batches ran is in no list

Found by an independent check of [the fix for tasks](task-of-an-answered-request-is-in-no-list.md). **Open,** with no test yet.

**How it showed.** An order charges a card and answers. A timer or a one-way message then ships it, or refunds it if it is sold out. In lost batches it refunds. After the recovery it books "paid", and every list of the report is empty.

**Cause.** `in_doubt` knows only open requests and tasks. A pending timer is neither, and nor is a message whose sender has ended.

**To try.** List each request for which the redo runs something without a first run, with those calls. Add the timers and queued messages of kernels that may have lost batches.
