# An unrelated pause kept a timer from ending its own flood

**Fixed.** An independent check of [K62's fix](k62-timer-waits-for-its-own-flood.md) found it. It was a case of K62 that the fix did not reach.

- **How it showed.** Half a GiB of messages went round within a kernel until a timer would end that. One message waited for a paused actor there, which the flood never touched. The timer ran only once that actor was resumed.
- **The cause.** `Mail::is_flowing_to` took any message that waited for a paused or parked vat for a standstill, whosever it was.
- **The fix.** A flood stands still only if what waits for such vats could be more than half of it. A timer that runs may thus add to what waits for a paused actor, but only until that is the larger half, or up to [the ceiling](twice-relayed-timers-pass-the-bound.md).
- **The test.** `kernel/backlogs::a_timer_ends_its_flood_although_a_message_waits_for_a_paused_actor`. Without the fix its timer still waited.
- **The cost.** None. A second flood, of a quarter of a GiB before a paused actor, still holds the timer back. That is among what is left of K62.
