# An upgrade without `--old-archive` revives a given-up cluster

**Open.** An independent check of the fixes to restores found it.

- **The cause.** [The check](upgrade-revives-a-given-up-cluster.md) needs the old store, and `check_archives` does not demand it.
- **A way to fix it.** Demand it whenever the map names a store, with a way to say that this is lost.
