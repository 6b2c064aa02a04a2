# A stream missed the last event of an actor that ended just after letting it in

**Fixed.** An independent check of [stateless-actor-cannot-refuse](stateless-actor-cannot-refuse.md) found it. That fix had caused it.

- **How it showed.** Rooms were opened and closed at once. Of 267 that had let a follower in, it missed the ends of 120.
- **The cause.** After a yes, a second read asks whether the actor is stored. One that was destroyed between the two was taken for one that never was stored, and left no consent.
- **The fix.** Such a yes covers the events up to the batch of the second read, and no later refusal moves that end. The batch is [one of the stream's kernel](split-successor-leaks-events.md).
- **The test.** `an_actor_that_is_gone_just_after_its_yes_is_heard_up_to_then_and_no_further`. It came with the fix. Before that, the check's script showed it on real nodes.
- **The cost.** The yes of an actor that stores nothing also covers what is emitted under its name between the two reads.
