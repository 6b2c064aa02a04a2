# A transaction's event goes to the wrong owner of a name

**Open.** An independent check of the clients found it.

A transaction has another kernel's actor address an event to an inbox, and then destroys the inbox. Its owner never gets that event, and the name's next owner reads it. In the other order, the earlier owner reads the later one's event.

Feeds find an event's owner by the time of the batch that has published it. A part publishes when its `Commit` comes, which is after the root, whatever the program's order was. [Clocks that differ](next-owner-reads-earlier-events.md) do the same.

`an_event_from_another_kernel_precedes_a_later_destroy_of_the_same_transaction` is expected to fail. It compares those times, so a fix that finds the owner in another way must replace it.
