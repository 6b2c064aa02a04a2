# Whoever has a node, a data folder or the join secret can act as any principal (K42)

**Open.** An independent check of the documents listed it. It is [the stated model of trust](../../docs/operations/security.md#what-is-trusted). To end it would take signed requests, consensus among nodes that lie, and encrypted storage.
