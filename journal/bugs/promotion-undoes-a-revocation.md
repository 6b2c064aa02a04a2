# A promotion undid a revocation or a removal that had been confirmed

**Fixed.** It was found by reading, and an independent check of tokens showed it. It took no shared store, and an order that was given while the standbys were cut off, or a round trip before the loss.

- **The cause.** The control kernel's standbys have no bound on their lag, since the order that lifts the bound must pass through that kernel.
- **The fix.** A promotion takes revocations and removals from the maps of all nodes that are left. So those orders are confirmed only once enough nodes of the standbys' site have that map on disk. They take effect at once either way. Bounding the kernel itself would keep a stolen token alive during a cut.
- **The tests.** `a_revocation_is_confirmed_only_once_a_promotion_would_keep_it`.
- **The cost.** One round trip and a write. While the standbys' site is away and not declared lost, the outcome of such an order is given as unknown.
