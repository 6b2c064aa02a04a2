# An answer after half of the timeout was never heard

**Fixed.** It was shown by an independent check of the clients. A server that took 17 s always gave `timeout`.

- **The cause.** A silent attempt was dropped for the next.
- **The fix.** It stays open beside the next, and only a success ends the call meanwhile.
- **The test.** `a_slow_attempt_is_heard_after_its_repeat_was_turned_down`.
- **The cost.** A slow call has two sockets.
