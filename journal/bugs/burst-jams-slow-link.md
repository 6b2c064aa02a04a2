# Large calls that shared a slow link all failed together

**Fixed.** An independent check of the clients found that few of 100 calls of 200 KB got through 8 Mbit/s in 60 s, though all cross it in 20.

- **The cause.** [The node](slow-upload-never-arrives.md) gave each body 10 s, and Python and TypeScript gave each attempt 15. All were late together, and began again together.
- **The fix.** If a call of over 16 KiB has used up an attempt's time, its next attempt has twice as much. Its timeout must still allow for both.
- **The test.** `test_a_large_call_gets_more_time_after_an_attempt_that_had_too_little`, in Python.
- **The cost.** Such a call takes longer to leave a second silent node.
