# K74: a hot actor slows its neighbours

**No bug.** An independent check of the documents listed it, from runs on a busy machine in which others had some seconds that were slower than usual.

Actors on one kernel share its core, and the promise is that no neighbour waits for seconds (B14). The two cases that broke it were mended before.
What was missing was a test that counts time. In the simulator's `far_too_many_calls_to_one_actor_keep_no_neighbour_waiting_for_long`, one actor is offered three times what the whole cluster can do.
No neighbour's call is refused, or takes half a second.
