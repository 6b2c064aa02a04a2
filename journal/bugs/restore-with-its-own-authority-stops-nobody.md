# A restore under a new authority does not stop the old nodes

**Fixed** by a refusal. An independent check of the upgrade found it. It takes a secure cluster with no store.

- **The cause.** An old node believes only a caller that has its own authority's key, and the caller ignores the failed handshake.
- **The fix.** `whereabouts.json` names the authority. With no store, a restore under another is refused, unless it takes over every old address. A secure successor calls an open predecessor without TLS. A secret in the export would have worked under any authority, but would let every auditor seal the live cluster. An export that `crank recover --to` makes from data folders takes the authority from a note that each node now leaves in its folder. Without that note, it is refused under any.
- **The test.** `a_restore_is_refused_if_nothing_could_tell_the_old_nodes`.
