# A recovery needs all history on each disk

**Open.** An independent check of the operator's tools found it. With a store and a history larger than a disk, the nodes are sealed and `--accept` fails every time.

- **The cause.** `Planned::send` copies all pruned history to a temporary folder, and to each replica.
- **What was tried.** [Inheriting the old history](../inherited-history.md), which was taken back.
- **The test.** `a_node_needs_no_room_for_a_copy_of_the_old_history` is expected to fail.
