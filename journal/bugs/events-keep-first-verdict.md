# A kernel's stream kept each guard's first verdict

**Fixed.** An independent check of [events-skip-authorize-feed](events-skip-authorize-feed.md) found it.

- **How it showed.** A follower lost, in silence, all events of an actor that had let it in since its first event.
- **The cause.** A stream kept each actor's verdict, and which types had no guard, for as long as it lasted.
- **The fix.** It asks anew for each page of events, so every verdict is later than its event.
- **The test.** `an_open_stream_goes_by_what_a_guard_says_after_each_event`.
- **The cost.** A client's stream makes a read for each emitter in each page. Those of auditors, admins and open clusters make none.
