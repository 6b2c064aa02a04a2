# A follower of `/v1/events` whom an actor had let in never got that actor's last event

**Fixed.** An independent check of [events-keep-first-verdict](events-keep-first-verdict.md) found it. That fix had caused it.

- **How it showed.** A guarded actor emitted and destroyed itself, as a contract does when it settles. Without a constructor its event was left out in silence. With one, the stream ended.
- **The cause.** A stream asks each guard anew for each page, and by then the state that the guard reads was gone.
- **The fix.** A stream remembers whose last word was yes. If such an actor's guard no longer says so, the stream asks whether the actor exists. If it does not, its consent stands. An actor that exists always decides for itself, and so does a successor.
- **The test.** `a_destroyed_actors_last_verdict_stands`. Without the fix it heard no event of `room/a` at its close.
- **The cost.** Up to 300 KB for a stream, and one more read when a consent ends. An actor that shuts a client out and is destroyed before the stream asks again is heard to its end, as on a feed, which asks only once for each connection.

A stream that the actor never let in, such as one that was opened after the destroy, still goes by what the guard says without its state: see [destroy-hides-events](destroy-hides-events.md).
To do better, a kernel would have to keep the state of destroyed actors.
