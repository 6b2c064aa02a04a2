# Reads of a missing snapshot held up revocations

**Fixed in part.** It was shown by an independent check of the guards. Revocations and the close got 503.

- **The cause.** Each such read held the lock for amendments.
- **The fix.** `Control::latest` takes no such lock, and all who wait share one read.
- **The test.** There is none yet, so the fix is unconfirmed.
- **The cost.** None.
