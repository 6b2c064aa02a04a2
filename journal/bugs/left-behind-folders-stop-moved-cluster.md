# Folders that a move had left behind stopped the moved cluster

**Fixed in part.** An independent check of [the store as a witness](../the-store-as-witness.md) found it. It was a regression of that change.

A whole cluster moved while the store was down, and its old machines booted. When the store came back, the moved nodes asked there, were answered, and exited.

A process that has served is no longer stopped by an answer. It logs an error that names the other address, and records no move.

**What no fix can reach.** Both sides then run on, as in [K11](k11-two-machines-as-one-node.md). Every disk and file is the same if copies were tried where they reached nothing, and the live cluster was restarted meanwhile. There, the originals must not stop.

The test is `only_a_copy_of_the_latest_start_that_has_asked_in_vain_bars_another`.
