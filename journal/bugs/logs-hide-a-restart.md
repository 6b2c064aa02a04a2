# `crank logs` was empty after a restart, with `gap: false`

**Fixed.** An independent check of feeds and closes gave the lead.

- **The cause.** Lines are kept in memory, and only a reader with a cursor was told that some were gone.
- **The fix.** Every reader is told, and is pointed to `crank deliveries`, which has them all.
- **The test.** `the_logs_say_that_a_restart_has_dropped_lines`.
- **The cost.** The note also comes if there were no lines to lose.
