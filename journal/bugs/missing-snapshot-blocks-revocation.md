# Reads of a missing snapshot held up revocations

**Fixed.** It was shown by an independent check of the guards. Revocations and the close got 503.

- **The cause.** Each such read held the lock for amendments.
- **The fix.** `Control::latest` takes no such lock, and all who wait share one read.
- **The test.** `readers_of_the_latest_map_share_one_read_and_hold_up_no_amendment`.
- **The cost.** None.
