# A timer for the far future made DuckDB fail on `in_flight.time`

**Fixed.** An independent check of feeds and closes gave the lead.

- **The cause.** Any time in milliseconds was written, and readers keep microseconds.
- **The fix.** Under rules 3, later times are shown as the start of the year 9999. Earlier snapshots must check as they were written.
- **The test.** `a_timer_for_the_far_future_is_shown_with_a_date_that_can_be_read`.
- **The cost.** None.
