# After a reconnection, a follower of `/v1/events` does not get the last event of a destroyed actor whose guard needs its state

**Open.** An independent check of [follower-misses-last-events](follower-misses-last-events.md) found it. `a_new_stream_hears_a_destroyed_actor_that_would_have_let_it_in` is expected to fail.

Consents end with their connection. The next one asks the guard, which now sees a default state and refuses. The guide says to give such an actor a guard that works without its state.

No node can do better. Take two runs that differ only in whether that actor admitted this client. After the destroy their kernels hold the same actors and events, so any rule leaks in one or leaves the event out in the other.

| Option | Verdict |
|---|---|
| Remember consents in the stream | Built. It cannot outlast a connection, and its first form [leaked](consent-passes-to-successor.md) |
| End the stream with an error whenever an absent actor refuses | Every client that was never let in would have its stream ended by each contract that settles |
| Carry the consents in the cursor | They have no bound, and cursors would differ among readers |
| Keep a destroyed actor's last state and rows for as long as its events | That would be right. But a destroy would no longer remove what an actor has stored, and it needs a second kind of actor in the kernel. It was not built |
