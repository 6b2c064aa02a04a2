# Unread lists of actors filled a node's memory

**Fixed.** It was shown by an independent check of the guards. 5,000 pages took 2.9 GB.

- **The cause.** Only two routes counted unread answers, and a list weighed as one read.
- **The fix.** The guard puts every response through the `Outbox`. A route costs a hundredth of an allowance unless it is declared light.
- **The test.** `slow_feeds_count_as_unread_and_then_no_route_gives_a_large_answer`.
- **The cost.** A principal may list about 100 pages a second.
