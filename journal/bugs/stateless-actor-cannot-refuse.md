# An actor that stored nothing could not shut an open stream out

**Fixed.** An independent check of [follower-misses-last-events](follower-misses-last-events.md) found it. That fix had caused it.

- **The cause.** An actor that was never stored was taken for one that had been destroyed, so its refusals were overruled.
- **The fix.** A yes lasts only if its actor is then found to be stored. Otherwise it [ends at that read](short-lived-actor-loses-last-event.md).
- **The test.** `only_an_actor_that_was_stored_leaves_a_consent_and_only_for_its_own_time`. It came with the fix. Before that, the check's script showed it on a real node.
- **The cost.** One more read for each page with an event of such an actor.
