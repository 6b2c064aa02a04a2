# A follower of `/v1/events` whom an actor has let in never gets that actor's last event

**Open.** An independent check found it. [Its reproduction](../../checks/known-bugs/tests/guards/follower-misses-last-events.py) is expected to fail.

A follower of `/v1/events` whom an actor has let in never gets that actor's last event. If the actor has a constructor, the stream ends for good.

Takes: plain use. A guarded actor emits and destroys itself, as a contract does when it settles. Its guard reads its state.
With no constructor the event is left out in silence. With one, the client's loop raises, and other actors' later events do not come.
Promises: D59, N102. A follower got these events while a stream kept each actor's first verdict.
Cause: `pass_on` in crates/server/src/http/events/mod.rs asks each guard anew for each page, when the actor is already gone.
Control: the same event from an actor that stays.
