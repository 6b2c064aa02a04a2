# A recovery fills the disks that it installs on

**Fixed,** unless `--from` is given or the store cannot be read. An independent check of the operator's tools found it. With disks 53% full, the survivor exits at every start after the recovery.

- **The cause.** A node then holds its history three times, and nothing checks for room.
- **The fix.** [The old files get second names](../inherited-history.md), so a node holds its history once. It still needs room for two copies of a checkpoint and of what follows that, and nothing checks for it.
- **The test.** `the_survivor_keeps_the_old_history_and_the_others_fetch_it`.
