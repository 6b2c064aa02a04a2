# A restore under a new authority does not stop the old nodes

**Open.** An independent check of the upgrade found it. It takes a secure cluster with no store.

- **The cause.** An old node believes only a caller that has its own authority's key, and the caller ignores the failed handshake.
- **A way to fix it.** Refuse such a restore unless it is given the old authority's key.
