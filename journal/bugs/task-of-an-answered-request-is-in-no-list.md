# A recovery does not list a task that a message or a timer began

Found by an independent check of the recovery.

**How it showed.** An order answers at once and starts its workflow with a message or a timer. The workflow charges a card, sleeps and asks a supplier. In lost batches the supplier says no, and the undo refunds the charge. After a forced recovery the supplier says yes, and the actor books "paid". Every list of the report was empty.

**Cause.** `in_doubt` was made from the open requests. A request that has answered is not open, though its tasks go on.

**Fix.** The list is made from the tasks too. Each task that a kernel has at its last batch, if it may have lost later ones, is listed with its actor and method, unless its request is. The recovery cannot know of the refund, so the order still books "paid": the operator is now told where to look.

**Test.** `a_task_that_a_message_or_a_timer_has_begun_is_listed_if_lost_batches_may_have_ended_it`.
