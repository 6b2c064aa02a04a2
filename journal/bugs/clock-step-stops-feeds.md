# Feeds stop in silence when all clocks step back

**Fixed.** An independent check of the feeds found it. After the clocks were set back, a feed gave no event, no end and no error.

- **The cause.** Kernels' times then stand still at different values, and each useless tick counted as progress.
- **The fix.** Only an event, or a further page of a backlog, is progress. A stream whose event has waited for as long as a request may ends with 503. The event itself must wait until the clocks have caught up, since the kernel that is behind may yet emit one that comes before it.
- **The test.** `a_feed_ends_while_its_event_waits_for_a_kernel_whose_time_stands_still`.
- **The cost.** If kernels' clocks differ by more than the time limit of a request, their readers must reconnect.
