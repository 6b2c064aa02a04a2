# Slow readers of a feed filled a node's memory

**Fixed.** It was shown by an independent check of the guards. Each stream took 120 MiB.

- **The cause.** A whole round was written out at once, kept, and charged to nobody.
- **The fix.** A stream reads 2 MiB ahead, writes frames as they leave, and charges all that it holds to its `Outbox`.
- **The test.** `slow_feeds_count_as_unread_and_then_no_route_gives_a_large_answer`.
- **The cost.** A principal with too much unread has its streams ended with 429.
