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
- **A type without a guard leaves an end with no data.** It left none at first, so that an app which recycles a name would not cut off its followers. But [its next owner read everything](bugs/next-owner-reads-earlier-events.md).

A guarded `destroy` pays fuel for the bytes of its state. A stream that is not an auditor's makes one more read and one look-up for each guarded actor on a page. Neither was measured.

## An event from another kernel

Such an event first fell on either side of an end by the feed's order. That gave it to the wrong owner if [clocks differed](bugs/next-owner-reads-earlier-events.md), if [a commit was late](bugs/late-commit-gives-event-to-the-wrong-owner.md),
and [after a recovery](bugs/recovery-gives-events-to-the-wrong-owner.md). Where an event is published and where it counts are now two things, and `server/src/http/ends.rs` has the one rule for the second. No cursor changes.

| For clocks that differ | Verdict |
|---|---|
| A margin around the end | Clocks have no bound here, and a successor would lose its first events |
| The emitter asks the recipient's kernel | It is exact, but adds a round trip to every trade |
| Publish on the recipient's kernel | [It changed the order of an emitter's events](bugs/transactions-event-goes-to-the-wrong-owner.md), and `emit_to` would wait for a kernel that is down |
| A `destroy` first asks every kernel, or the name stays vacant until all have heard | No actor could be destroyed, or no name be taken again, while any kernel is down. One transaction that does both could not wait in between |
| Every kernel notes a border when it hears of the `destroy`, and nobody waits | With right clocks it is worse than before: a kernel that is cut off gives all of the successor's events to the predecessor |
| A kernel that hears of a later time moves its feed's time there | One wrong clock would stop all feeds, and time would stand still on every kernel |
| **That border, but only if its time lies outside the round trip** | Built. The clocks are then certainly wrong. With right clocks or a working network the answer is right, and nothing waits but a reader |

**Costs,** none of them measured. A batch with a `destroy` sends a frame to every other kernel, and gets one back. Tidewater destroys nothing.
A reader whose guard or scope depends on the owner makes one read and one look-up for each round that brings it addressed events, where its verdict used to stand.
Within 15 minutes of an end it waits for one round trip between the two kernels, and gets 503 while they are cut off from each other.
