# An event and the next request's `destroy` changed places, with no fault

**Fixed.** An independent check of the feeds found it.

**How it showed.** An inbox had a teller on another kernel address an event to it, and the next request destroyed the inbox. Its owner never got the event, and the next owner read it, in 16 of 26 races. An end that was published late likewise gave the earlier owner its successor's event.

**Cause.** A part publishes when its `Commit` comes, and readers went by that place. The root has answered and has freed its actors before.

**Fix.** A part gives its addressed events and its ends a `Backdate`: the time and the crank of the root's decision, which a `Commit` already had. An event and an end that one kernel has decided are ordered by its cranks. A look-up of a name's ends first waits for those that are decided and not yet published.

**Cost.** About 20 bytes for each such event.

**Test.** `an_event_and_an_end_count_when_they_are_decided_and_not_when_their_part_hears_of_that`.
