# A kernel's stream left out a destroyed actor's events in silence

**Fixed.** An independent check of the API found it. A client got none of the events of a destroyed actor, and no error.

- **The cause.** Any failure of `authorize_feed` was taken for a refusal.
- **The fix.** The stream gives all earlier events, and ends with the guard's error and the cursor that passes over that event.
- **The test.** `a_kernels_stream_does_not_pass_over_an_actor_whose_guard_breaks`.
- **The cost.** Such an event stays unreadable to clients, as in its feed, since nobody is left to say who may read it.
