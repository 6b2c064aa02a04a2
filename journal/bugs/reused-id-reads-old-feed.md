# Whoever reuses an id reads its predecessor's feed

**Fixed.**

**Cause.** A feed belongs to a name, and `authorize_feed` is asked of whoever has that name now. Nothing records where one actor's events end and its successor's begin, since [a destroyed actor leaves no record](../successors.md).

**Fix.** A guarded actor's `destroy` [leaves its last state](../whose-events.md) in the index.

**Test.** `each_actor_that_has_had_a_name_decides_about_its_own_events`, and `a_follower_of_a_feed_does_not_hear_the_successor_of_its_actor`.
