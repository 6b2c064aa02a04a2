# A transaction's event went to the wrong owner of a name

**Fixed.** An independent check of the clients found it, and one of the kernel found a gap and a new bug in the first fix.

A transaction had another kernel's actor address an event to an inbox, and then destroyed the inbox. Its owner never got that event, and the name's next owner read it. In the other order, the earlier owner read the later one's event.

**Cause.** Feeds find an event's owner by the time of the batch that has published it. A part publishes when its `Commit` comes, which is after the root, whatever the program's order was.

**The first fix** published such an event on its recipient's kernel, and knew recipients by one bit of 64. With 16 recipients it took the wrong one 6 times in 40. It also moved an event past its emitter's others. Full names would not have been enough: one event can have destroyed recipients on two kernels, and the emitter's next transaction can overtake it. A copy for each such recipient would have to be hidden from wide feeds, audits and retractions.

**Fix.** No event moves. Parts tell the root, by one bit for each name, whom they have addressed and destroyed. If the two may meet across kernels, the root starts again. That attempt makes its calls in turn, and stamps each end and each such event with the transaction and the number of `destroy`s before it (`crank/txn/events.rs`, `api/event_stamp.rs`). A reader finds that transaction's ends of its own name, and compares the numbers (`place_by_stamp`). A shared bit costs only an attempt or a look-up, and clocks play no part.

A predecessor's event may thus stand after its successor's. So a stream sends the predecessor's remaining events before it ends with the successor's 403. A redo compares events without their stamps.

**A resumed stream.** The earlier owner got 403 if it connected with a cursor between the end and such a late event, and so missed that. A feed now also opens for an actor that has ended up to 15 minutes before the cursor. The test is `an_owner_resumes_between_its_end_and_an_event_that_was_published_later`.

**Cost.** Such a transaction makes two attempts, and so does a few in a hundred of those that destroy one actor and address another on different kernels. It makes another if a destroyed actor's clock is behind the root's. A reader makes a few more look-ups for each stamped event. A part that has addressed an event sends a few more bytes.

**Tests.** `each_recipient_that_a_transaction_destroys_has_the_events_of_its_time_in_order` reads the feeds of both owners. `an_event_and_its_recipients_destroy_in_one_transaction_keep_their_order_on_any_kernels` shows that no event moves.
