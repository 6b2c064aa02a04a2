# After a reconnection, a follower of `/v1/events` did not get the last event of a destroyed actor whose guard needs its state

**Fixed,** by [the last option](../whose-events.md) in the table. The first fix, which is described here, is deleted. An independent check of [follower-misses-last-events](follower-misses-last-events.md) found it.

- **The cause.** Consents end with their connection. The next one asked the guard only at the actor's next event, when it saw a default state and refused.
- **The fix.** A stream that follows from a cursor first asks the latest 256 actors that it would have heard among the 10,000 events before that. So it has their consents again, given to this connection by the actors themselves.
  A stream of one actor, with `type` and `id`, never passes over an event because its actor is gone: it ends there with a 403 that says so, and gives the cursor.
- **The tests.** `a_resumed_stream_hears_the_end_of_those_actors_that_let_it_in` and `a_stream_of_one_actor_ends_with_an_error_if_that_is_gone_and_refuses`. Both failed without the fix.
- **The cost.** Unless its client is an auditor, a resumed stream reads those events and makes up to 512 other reads before its first event. It gives that up after five seconds, or at an error.
- **What is left.** A wider stream still leaves the event out in silence if the actor was destroyed before the new connection asked it: while the client was away, or beyond those limits.
  `a_new_stream_hears_a_destroyed_actor_that_would_have_let_it_in` is expected to fail. The guide says to give such an actor a guard that works without its state.

No node can show that event. Take two runs that differ only in whether that actor admitted this client. After the destroy their kernels hold the same actors and events, so any rule leaks in one or leaves the event out in the other.

| Option | Verdict |
|---|---|
| Remember consents in the stream | Built. It cannot outlast a connection, and its first form [leaked](consent-passes-to-successor.md) |
| End every stream with an error when an absent actor refuses | A node cannot tell whether a guard needs its state. So each stranger's contract that settles would end every client's stream, even with the guard that the guide asks for |
| Carry the consents in the cursor | They have no bound, and cursors would differ among readers |
| Keep a destroyed actor's last state and rows for as long as its events | That would be right. But a destroy would no longer remove what an actor has stored, and it needs a second kind of actor in the kernel. It was not built |
