# A timer never ran beside a flood of its own method (K62)

**Fixed.** An independent check of the bound on messages found it. [The first account](timer-waits-for-its-own-flood.md) has how it showed, and its cause.

- **The fix.** Under rules 3, a timer or a sleep that sends at most 4 KiB is not put off while its kernel's messages flow. They stand still if some wait for a paused or parked vat here, or if a peer has acknowledged nothing, or a full vat there has taken nothing, for five seconds since a timer first asked (`admission/waits.rs`).
  So a pause or an outage still holds timers back. A timer that adds to the circle for ever is [stopped when memory is full](k52-one-task-kills-every-replica.md), which the first attempt lacked.
- **A wrong guess.** At first a full outbox was taken for an outage. But a flood that goes round between kernels keeps theirs full, and only time tells the two apart.
- **The tests.** `a_timer_ends_a_flood_that_goes_on_until_it_runs`, and `a_timer_waits_for_a_flood_between_kernels_only_while_that_stands_still`. Without the fix, each found that its timer still waited.
- **The cost.** Small timers run for five seconds into a standstill. One that sends more than 4 KiB still waits until its own flood is under the limit, since that limit is the bound on memory.
