# Timers filled a node's memory if they reached a paused actor through another

**Fixed.** An independent check of [K62's second fix](k62-timer-waits-for-its-own-flood.md) found it. That fix had caused it.

- **How it showed.** Repeating timers on one kernel each sent 3.5 KB to an actor of another, which passed that on to a paused one. At 1,200 MiB of messages they had not slowed. Before that fix they stopped at 709 MiB.
- **The cause.** A small timer ran whenever its own kernel's messages flowed. They did, since the standstill was one hop on, so the other kernel's word that it had too many was ignored.
- **The fix.** K62's second fix is undone. Also, a timer now passes only its own kernel's stop, and never that of a peer to which it sends. The undo alone would have let it through whenever its outbox was empty.
- **The test.** `kernel/backlogs::a_timer_waits_for_a_paused_actor_that_it_reaches_through_another`. Without the fix, its timer ran during the pause.
- **The cost.** A timer waited again for a flood of its own method that went round between kernels, until [a later fix](k62-timer-waits-for-its-own-flood.md).
