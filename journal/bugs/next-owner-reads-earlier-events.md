# A name's next owner read the events of the last

An independent check of the promises found two ways. Both are fixed, but for [two faults at once](#what-is-left).

**Without a guard,** a scope was for a name, whoever had had it. Every `destroy` now leaves an end. A reader whose scopes name just that actor is not shown the events before an end, once another actor has had the name.
A follower must have no gap, so that does not hold for an end after its stream began, or, if it has a cursor, after its token was made. Such a token could have read those events as they came. Scopes with a `*` in the id are as before.
A stream with no cursor knows by the kernel's batches, and by no clock, which ends came before it.

`a_scope_for_one_unguarded_actor_is_not_for_its_predecessors` shows it. Each `destroy` adds a small entry to the index, and such a reader makes one more look-up for each page.

**An issuer's token** counted as a minute older than it is, as another check found. So one from the minute after a `destroy` read the predecessor's events, with `after=0`.
Its age is now a range, and only one that is surely older than the end is shown them. A stream that resumes with a token from within that range ends with `cursor_expired`, so no follower has a silent gap.
The test is `an_issuers_token_from_about_a_destroy_reads_no_predecessor_and_has_no_silent_gap`.

**An event from another kernel** fell before or after an end by the two kernels' clocks. If the emitter's were ahead, the successor read its predecessor's last events. If they were behind, the predecessor read its successor's first.
Now each `destroy` has the other kernels note [a border](../whose-events.md#an-event-from-another-kernel), which readers use if it shows that the clocks differ.

The tests are `an_event_from_a_kernel_whose_clock_is_ahead_stays_with_its_owner`, with and without a guard, and `a_follower_does_not_hear_its_successors_event_from_a_kernel_whose_clock_is_behind`.

## What is left

An event can still go to the wrong owner if the two kernels' clocks differ **and** word between them is slower than a client, as while they are cut off from each other.
Two runs in which the event and the `destroy` come in opposite orders then leave the same logs, so no rule for readers is right in both. Only a `destroy`, or every `emit_to`, that waits for the other kernel could tell them apart.
Clocks that differ by over 15 minutes get no help either. A token's age is still compared with an end's time, if its reader gives `after`.
