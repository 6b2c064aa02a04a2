# A timer never ran beside a flood of its own method (K62)

**Fixed in part.** An independent check of the bound on messages found it. [The first account](timer-waits-for-its-own-flood.md) has how it showed, and its cause.

- **The fix.** Under rules 3, a timer or a sleep that sends at most 4 KiB is not put off while its kernel's messages flow: none waits for a paused or parked vat, and few wait to leave.
  So a pause or an outage still holds timers back. A timer that adds to the circle for ever is [stopped when memory is full](k52-one-task-kills-every-replica.md), which the first attempt lacked.
- **What is left.** A flood that goes round between kernels keeps their outboxes full, which looks like an outage. A timer of its own method on those kernels still waits.
- **The test.** `kernel/backlogs::a_timer_ends_a_flood_that_goes_on_until_it_runs`, which was expected to fail until now.
- **The cost.** None without such a flood.
