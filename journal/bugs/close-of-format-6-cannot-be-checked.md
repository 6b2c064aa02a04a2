# A close of format 6 could not be checked

**Fixed.** An independent check of the upgrade found it. `crank snapshot --check` told its user to upgrade.

- **The cause.** Only a close of format 7 was handed to the old program.
- **The fix.** Every earlier one is, and each program hands it on.
- **The test.** `a_close_of_format_6_is_checked_by_its_own_program`. The fix costs nothing.
