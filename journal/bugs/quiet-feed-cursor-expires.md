# Yesterday's cursor expires on a feed that has long been quiet

**Fixed.** An independent check of the feeds found it. After a quiet month, yesterday's cursor got 410.

- **The cause.** A cursor cannot pass the idlest kernel, which got a tick only for an event of that feed.
- **The fix.** Whoever asks where the kernels end has each log a tick that has been idle for ten minutes. Every quiet or finite read asks that.
- **The test.** `the_cursor_of_a_quiet_feed_does_not_stay_behind_with_idle_kernels`.
- **The cost.** An idle kernel logs an empty batch every ten minutes while a feed is followed.
