# Whose events

A feed belongs to a name, and `authorize_feed` was asked of whoever had that name now. So a new owner [read the old one's events](bugs/reused-id-reads-old-feed.md), and
the old one [lost its last ones](bugs/reconnect-loses-last-event.md), since a destroyed actor's guard saw no state. Three fixes had streams remember consents, and each leaked or lost something.

Now the `destroy` of a guarded actor emits a hidden event, its *end*, with its fields and rows. An event is judged by the first end of its name that is not before it, and otherwise by the present actor.
That replaces the consents, and the second reading of 10,000 events at each reconnection.

| Where to keep the last state | Verdict |
|---|---|
| In the kernel, for as long as events are kept | 30 days of destroyed contracts in memory, and the kernel does not know that setting |
| Only a time of birth, in the successor | It ends the leak but not the loss. It also hides what was addressed to a name before its first actor |
| As an event, found by reading ahead | A reader would scan a month of runs before its first event, and an end could expire before the events in a kernel's own stream |
| In the index, under a key, like an outcome | Built. One look-up finds it, and it never expires |

- **The border is the `destroy`, and not the next birth.** A transaction may make an actor and address an event to it, and that event is earlier than the part's commit. So what is addressed to a vacant name waits for whoever takes it, as messages do.
- **What a handler emits after its own `destroy` is still its actor's.** The end is moved behind it.
- **An event from another kernel falls on either side by the feed's order,** which goes by the two kernels' clocks.
- **A type without a guard leaves an end with no data.** It left none at first, so that an app which recycles a name would not cut off its followers. But [its next owner read everything](bugs/next-owner-reads-earlier-events.md).

A guarded `destroy` pays fuel for the bytes of its state. A stream that is not an auditor's makes one more read and one look-up for each guarded actor on a page. Neither was measured.
