# A recovery needed all history on each disk

**Fixed.** An independent check of the operator's tools found it. With a store and a history larger than a disk, the nodes were sealed and `--accept` failed every time.

- **The cause.** All pruned history was copied to a temporary folder, and to each replica.
- **The fix.** [The new generation's store reads through to the old one](../inherited-history.md).
- **The tests.** `a_node_needs_no_room_for_a_copy_of_the_old_history`, and `a_generations_store_has_the_history_that_the_nodes_had_pruned`.
