# One principal's look-ups held up all calls under text keys

**Fixed.** An independent check of the API found it. Such calls took 5 to 10 s.

- **The cause.** All principals shared one queue for the indexes.
- **The fix.** `Turns` gives each principal a line of its own, for look-ups, checks of scopes, rounds of feeds and reads of snapshots.
- **The test.** `a_principal_does_not_wait_behind_the_backlog_of_another`.
- **The cost.** Two locks for each question.
