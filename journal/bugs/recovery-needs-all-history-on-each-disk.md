# A recovery needs all history on each disk

**Open.** An independent check of the operator's tools found it. With a store and a history larger than a disk, the nodes are sealed and `--accept` fails every time.

- **The cause.** `Planned::send` copies all pruned history to a temporary folder, and to each replica.
