# A recovery fills the disks that it installs on

**Open.** An independent check of the operator's tools found it. With disks 53% full, the survivor exits at every start after the recovery.

- **The cause.** A node then holds its history three times, and nothing checks for room.
- **What was tried.** [Inheriting the old history](../inherited-history.md), which was taken back.
- **The test.** `a_node_needs_no_room_for_a_copy_of_the_old_history` is expected to fail.
