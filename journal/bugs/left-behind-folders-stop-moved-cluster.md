# Folders that a move had left behind stopped the moved cluster

**Ended by [a new design](../identity.md).** A move is an order, which bars the old folder without the store. The rest of this file is of the time before.

An independent check of [the store as a witness](../the-store-as-witness.md) found it. It was a regression of that change.

A whole cluster moved while the store was down, and its old machines booted. When the store came back, the moved nodes asked there, were answered, and exited.

A process that has served is no longer stopped by an answer. The side that has run longer becomes [the holder](../the-store-as-witness.md#the-holder), and only that archives. Here it also records the move.
The old nodes log an error, and once they are stopped they do not start again.

**What no fix can reach.** Both sides then run on, as in [K11](k11-two-machines-as-one-node.md). Every disk and file is the same if copies were tried where they reached nothing, and the live cluster was restarted meanwhile. There, the originals must not stop.
For the same reason the elder may be the wrong side. Its rival then says that it archives nothing, which raises `CrankArchiveFailing`.

The test is `of_two_that_began_to_serve_while_the_store_was_down_the_elder_holds_and_neither_stops`. The reproduction of the same name as this file shows what is left.
