# A recovery needs all history on each disk

**Fixed,** unless `--from` is given or the store cannot be read. An independent check of the operator's tools found it. With a store and a history larger than a disk, the nodes are sealed and `--accept` fails every time.

- **The cause.** `Planned::send` copies all pruned history to a temporary folder, and to each replica.
- **The fix.** [The next generation inherits the old history](../inherited-history.md).
- **The test.** `a_generations_store_reads_the_old_history_from_the_earlier_ones`.
