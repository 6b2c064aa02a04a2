# A follower of `/v1/events` whom an actor had let in never got that actor's last event

**Fixed.** An independent check of [events-keep-first-verdict](events-keep-first-verdict.md) found it. That fix had caused it.

- **How it showed.** A guarded actor emitted and destroyed itself, as a contract does when it settles. Without a constructor its event was left out in silence. With one, the stream ended.
- **The cause.** A stream asks each guard anew for each page, and by then the state that the guard reads was gone.
- **The fix.** A stream remembers the stored actors whose last word was yes. If such an actor's guard no longer says so, the stream asks whether the actor exists. If it does not, its consent covers its events up to that batch. An actor that exists always decides for itself. The first attempt [covered too much](consent-passes-to-successor.md).
- **The test.** `a_destroyed_actors_last_verdict_stands`. Without the fix it heard no event of `room/a` at its close.
- **The cost.** Up to 300 KB for a stream, and one more read when a consent begins or ends. An actor that shuts a client out and is destroyed before the stream asks again is heard to its end, as on a feed, which asks only once for each connection.

A stream that the actor never let in, such as one that was opened after the destroy, still goes by what the guard says without its state: see [reconnect-loses-last-event](reconnect-loses-last-event.md).
