# A timer never ran beside a flood of its own method (K62)

**Fixed in part.** An independent check of the bound on messages found it. [The first account](timer-waits-for-its-own-flood.md) has how it showed, and its cause.

- **The fix.** Under rules 3, a timer or a sleep that sends at most 4 KiB is not put off for its own kernel's messages while those flow: at most half wait for a paused or parked vat, and few wait to leave.
  So a pause or an outage still holds timers back. A timer that adds to the circle for ever is [stopped at the ceiling](twice-relayed-timers-pass-the-bound.md), which the first attempt lacked.
- **Between kernels,** one such crank passes for every 16 MiB of the stopped calls' messages that come back from other kernels (`admission/circulation.rs`). Behind a pause or an outage none come back, however far away that is.
- **What is left.** A timer still waits if it sends more than 4 KiB, or if its flood goes round between kernels by replies alone, or does not pass its own kernel. So does one [beside a second flood that is paused](unrelated-pause-keeps-timer-from-ending-flood.md), and one whose flood is above the ceiling.
  The last cannot be had together with a bound on memory: the kernel cannot tell the timer that ends a flood from the one that feeds it, so at some size both must wait.
- **An attempt that was undone.** A full outbox counted as flowing unless its peer or vat had taken nothing for five seconds. The timer then ran beside a flood between kernels, but [a pause could fill a node's memory](relayed-timers-pass-the-bound.md), which is worse.
  With the ceiling, every small timer could run below it and memory would stay bounded. That was not built: during a pause, a timer whose handler sends much would then leave dead letters, where now it only waits.
- **The tests.** Without the fix, `kernel/backlogs::a_timer_ends_a_flood_that_goes_on_until_it_runs` found that its timer still waited. So did `a_timer_waits_for_a_flood_between_kernels_only_while_that_stands_still`.
- **The cost.** None without such a flood.
- **Expected to fail,** for what is left: `a_timer_that_sends_a_few_pages_ends_its_flood`.
