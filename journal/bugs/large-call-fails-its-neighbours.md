# Behind nginx, the Rust client ended small calls as `too_large` because of those beside them

**Fixed.** An independent check of the clients found it.

- **The cause.** A line of any size was added to up to 512 KiB of others. They left as one body, and each got the proxy's 413.
- **The fix.** A body is cut at 512 KiB, and a larger line goes alone, [as in TypeScript](ts-small-calls-refused-as-too-large.md).
- **The test.** `a_large_line_takes_no_neighbour_beyond_the_size_of_a_body`. It came with the fix. Before that, the check's script showed it behind a real nginx.
- **The cost.** None.
