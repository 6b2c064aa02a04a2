# A name's next owner read the events of the last

An independent check of the promises found two ways. **The second is open.**

**Without a guard,** a scope was for a name, whoever had had it. Every `destroy` now leaves an end. A reader whose scopes name just that actor is not shown the events before an end, once another actor has had the name.
A follower must have no gap, so that does not hold for an end after its stream began, or, if it has a cursor, after its token was made. Such a token could have read those events as they came. Scopes with a `*` in the id are as before.

`a_scope_for_one_unguarded_actor_is_not_for_its_predecessors` shows it. Each `destroy` adds a small entry to the index, and such a reader makes one more look-up for each page.

**An event from another kernel** falls before or after an end by the two kernels' clocks. So if the emitter's are ahead, an event that was confirmed within that time before the `destroy` is the successor's. Nothing but the client links the two requests. Two runs in which they come in opposite orders can leave the same logs, so no rule for readers can be right in both.

| Option | Verdict |
|---|---|
| A margin around the end | Clocks have no bound here, and a successor would lose its first events, or its predecessor would read them |
| The emitter asks the recipient's kernel | It is exact, but adds a round trip to every trade |
| Hide an event from both owners unless messages between the two kernels show its order | Two kernels that exchange no message show no order, so every such event of a reused name would be hidden |
| Publish on the recipient's kernel, but only for a type of which some actor was ever destroyed | It is exact, and costs the trade nothing. The first `destroy` of a type must tell all kernels and wait for their clocks, an event for several kernels needs a copy on each, and `emit_to` would wait for a kernel that is down. Not built. [Within one transaction](transactions-event-goes-to-the-wrong-owner.md) it was, and it changed the order of an emitter's events |
| A `destroy` has every kernel note a border, and the name stays vacant until all have | It is exact. It costs a message to each kernel for each `destroy`, and no name can be taken again while any kernel is down. Not built |

`an_event_from_a_kernel_whose_clock_is_ahead_stays_with_its_owner` shows it, and is expected to fail. An app avoids it by calling a method of the recipient that emits the event.

**An issuer's token** counted as a minute older than it is, as another check found. So one from the minute after a `destroy` read the predecessor's events, with `after=0`.
Its age is now a range, and only one that is surely older than the end is shown them. A stream that resumes with a token from within that range ends with `cursor_expired`, so no follower has a silent gap.
The test is `an_issuers_token_from_about_a_destroy_reads_no_predecessor_and_has_no_silent_gap`.
