# A body that needed over ten seconds never arrived

**Fixed.** An independent check of the clients found that no TypeScript app could be deployed over 800 kbit/s.

- **The cause.** A node gave a whole body one request timeout, however steadily it came.
- **The fix.** A body is given up only once it has fallen that far behind a pace of 1 KiB a second.
- **The test.** `a_body_may_take_long_as_long_as_it_keeps_coming`.
- **The cost.** A slow sender keeps its places for longer. They come from its own principal's allowance.
