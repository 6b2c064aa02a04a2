# A recovery does not list all work that lost batches may have run further

Found by an independent check of the recovery.

**How it showed.** An order answers at once and starts its workflow with a message or a timer. The workflow charges a card, sleeps and asks a supplier. In lost batches the supplier says no, and the undo refunds the charge. After a forced recovery the supplier says yes, and the actor books "paid". Every list of the report was empty.

The same showed for an open request of an intact kernel, whose call or forward only lost batches had taken.

**Cause.** `in_doubt` was made from the open requests. A request that has answered is not open, though its tasks go on. And only a task tied a request to the kernel that lost batches.

**Fix.** A request is in doubt if such a kernel has a task of it at its last batch, or if the redo runs anything for it there. If it is open it is listed, and otherwise its tasks are. The recovery cannot know of the refund, so the order still books "paid": the operator is now told where to look.

**Test.** `a_task_that_a_message_or_a_timer_has_begun_is_listed_if_lost_batches_may_have_ended_it` and `a_request_of_an_intact_kernel_is_listed_if_only_lost_batches_have_had_its_call`.
