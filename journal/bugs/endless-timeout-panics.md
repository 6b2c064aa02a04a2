# The Rust client panicked at a timeout of `Duration::MAX`

**Fixed.** An independent check of the clients found it.

- **The cause.** The timeout was added to the time.
- **The fix.** Every timeout is cut to ten years.
- **The test.** `a_timeout_may_be_endless`, which came with the fix.
