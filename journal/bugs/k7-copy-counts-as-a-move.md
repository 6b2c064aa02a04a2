# A copy of a data folder can take its node's place

**Fixed in part.** This is K7 and K11, which reviews found.

A copy is refused [while its node runs, or if that has started since](old-machine-displaces-moved-node.md), and so is [a move that was given up](abandoned-move-displaces-node.md).
Copies that are a majority by themselves [stay shut](k126-old-majority-goes-on.md) if any other node or the shared store knows of a later batch.

Two cases are left, and no evidence can tell either from what the manual promises to do:

- A copy of the latest start, while the original is down or cut off, is exactly a documented move.
- Replaced disks that are a majority, still run and hear nobody else (K11) are exactly a healthy majority behind a cut link, which must serve.
