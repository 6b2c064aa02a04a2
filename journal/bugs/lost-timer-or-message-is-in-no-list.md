# A timer or a message that only lost batches ran was in no list

Found by an independent check of [the fix for tasks](task-of-an-answered-request-is-in-no-list.md).

**How it showed.** An order charges a card and answers. A timer or a one-way message then ships it, or refunds it if it is sold out. In lost batches it refunds. After the recovery it books "paid", and every list of the report is empty.

**Cause.** `in_doubt` knew only open requests and tasks. A pending timer is neither, and nor is a message whose sender has ended. Nor was a request named whose callee ran in a lost batch and gave the same reply, whatever else that had done.

**Fix.** The report names every request that survives and whose handlers lost batches may have run (`redo/src/doubts.rs`).

- `in_doubt` has each task, message and timer that waits on such a kernel at its last batch or after the redo, and each step that the redo runs there with no first run.
- Lost batches may be later than any survivor's. So timers count up to the nodes' present time and an hour more. With `--to` there is no clock to trust, and all count.
- `not_compared` has the other requests with runs whose first does not survive. Those are mostly trades with a part on that kernel, whose replies and amounts agree with the survivors'. They have a list of their own, since they would bury the few that nobody has seen end.

The recovery cannot know of the refund, so the order still books "paid". The operator is now told where to look.

**Tests.** `a_timer_or_a_message_is_listed_if_lost_batches_may_have_run_it` and `a_transaction_is_named_if_the_first_run_of_one_of_its_handlers_is_lost`. The oracle now runs the lost batches too, and requires that the report names each surviving request with an effect in them.
