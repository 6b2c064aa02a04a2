# A transaction's event went to the wrong owner of a name

**Fixed.** An independent check of the clients found it.

A transaction had another kernel's actor address an event to an inbox, and then destroyed the inbox. Its owner never got that event, and the name's next owner read it. In the other order, the earlier owner read the later one's event.

**Cause.** Feeds find an event's owner by the time of the batch that has published it. A part publishes when its `Commit` comes, which is after the root, whatever the program's order was.

**Fix.** Parts tell the root, by one bit for each name, whom they have addressed and destroyed. If the two meet across kernels, the root starts again, and that attempt takes each such event to its recipient's kernel by a call with no guest (`crank/txn/events.rs`).

**What is left.** An event is published once. If it has several recipients that the same transaction destroys on different kernels, only the first is sure of its order. [Clocks that differ](next-owner-reads-earlier-events.md) still confuse separate requests.

**Cost.** Such a transaction makes two attempts, and so does a few in a hundred of those that destroy one actor and address another on different kernels. A part that has addressed an event sends a few more bytes.

**Test.** `an_event_and_its_recipients_destroy_in_one_transaction_keep_their_order_on_any_kernels`. It replaces one that had a single order and root.
