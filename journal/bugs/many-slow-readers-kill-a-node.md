# Many clients with one slow stream each killed a node

**Fixed.** An independent check of [feed-readers-fill-memory](feed-readers-fill-memory.md) found that 900 clients, each far behind in a feed, aborted a node with 512 MiB to spare.

- **The cause.** What is unread had a bound for each principal, and none for their sum.
- **The fix.** All together have a sixteenth of the node's memory. A client may have as much unread as is left of that, and always 64 KiB. Beyond that it gets the 429 that it got for its own bound.
  A page of a kernel's events also counts while its guards are asked.
- **The test.** `many_clients_together_leave_only_a_part_of_the_memory_unread`.
- **The cost.** After an outage, clients that are far behind may have to retry before they can catch up.
