# An unrelated pause keeps a timer from ending its own flood

**Open.** An independent check of [K62's fix](k62-timer-waits-for-its-own-flood.md) found it. It is a case of K62 that the fix does not reach.

- **How it shows.** Half a GiB of messages go round within a kernel until a timer ends that. One message waits for a paused actor there, which the flood never touches. The timer runs only once that actor is resumed. Nothing is lost.
- **The cause.** `Mail::is_flowing_to` takes any message that waits for a paused or parked vat for a standstill, whosever it is.
- **What is left to try.** To count, for each principal and method, the messages that wait for such vats. No fix was built: the last rule that let more timers through [lost the bound on memory](relayed-timers-pass-the-bound.md).
- **The remedy.** Resume the actor, or end the flood from another method or from a timer that sends nothing.
