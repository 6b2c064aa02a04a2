# After a forced recovery, events went to the wrong owner of a name

**Fixed.** An independent check of the kernel found it.

**How it showed.** A guarded inbox is sent an event and destroyed, and its successor is sent another. One of the two kernels loses its batches, and all is redone. If it was the emitter's, the successor read the first event. If it was the inbox's, the successor no longer had the second. The report listed nothing.

**Cause.** `corrections` published what only the redo had emitted, ends of actors too, after every event that survives. An event that survives kept its first stamp, which no stamp of the redo matched. A retraction likewise went to whoever had the name last.

**Fix.** Each correction has a `Backdate`, by which readers tell its owner. A retraction counts at the place of its event. A new event or end counts at the time of its step (`redo/src/backdates.rs`). A stamp of the redo is rewritten to that of the first run, if any event of its transaction survives. An end that survives is not published again.

To retract a name's later events and publish them anew would not have done: the old ones stay in the feed, where the wrong owner reads them.

**A wrong guess.** The first version kept the redo's order among all of one kernel's events. But a redo runs steps that use different actors side by side, so an addressed event passed its recipient's end.

**A bug of the fix.** An independent check found that the present owner lost her events if a `destroy` was lost and a later one survived. One old end was then never repeated, and drew all later events before it. After the redo's last end of a name, its events now follow all old ends (`backdates::an_end_that_the_redo_never_repeats_takes_no_event_from_the_present_owner`).

**Its limit.** Only the time at which a lost step began is known. So an addressed event and a `destroy` that were under way at once can change places, if either was lost. With eight clients that destroyed without pause, that met 15 of 616 events.

**Test.** `a_recovery_gives_each_event_to_its_owner_whether_that_or_the_end_was_lost`.
