# A kernel's stream showed events that `authorize_feed` refused

**Fixed.** It was shown by an independent check of the guards. A client with 403 on a feed read it at `/v1/events`.

- **The cause.** Only feeds asked the view.
- **The fix.** Both ask through `Readership`.
- **The test.** `an_actor_that_guards_its_feed_guards_its_events_in_the_kernels_stream`.
- **The cost.** A stream reads the view once for each guarded emitter.
