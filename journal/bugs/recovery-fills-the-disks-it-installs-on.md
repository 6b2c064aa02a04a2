# A recovery filled the disks that it installed on

**Fixed.** An independent check of the operator's tools found it. With disks 53% full, the survivor exited at every start after the recovery.

- **The cause.** A node then held its history three times.
- **The fix.** [The old history stays where it is](../inherited-history.md). A node still needs room for two more copies of its last checkpoints.
- **The test.** `a_node_needs_no_room_for_a_copy_of_the_old_history`.
