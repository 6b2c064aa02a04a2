# A stream got the last event of a successor that had never let it in

**Fixed.** An independent check of [follower-misses-last-events](follower-misses-last-events.md) found it. That fix had caused it.

- **The cause.** A consent was kept by name, and renewed whenever its actor was found gone.
- **The fix.** It ends at the batch in which its actor is first found gone, and covers no later event.
- **The tests.** The last case of `a_destroyed_actors_last_verdict_stands`, and `only_an_actor_that_was_stored_leaves_a_consent_and_only_for_its_own_time`. They came with the fix. Before that, the check's script showed it on a real node.
- **What a stream cannot see.** It asks only when there is an event. If an actor ends without one, and its successor is gone too when the stream next asks, the two look like one. An open feed is the same, and [the guide says not to give a used id to another owner](successor-reads-old-feed.md).
