# A gap that opens while nodes run gets no checkpoint after it

Found by an independent check of the shared store. **Open,** with no test yet. It showed with `--landmark-every 0`, and not with the default.

**How it showed.** The store loses a segment that the nodes have pruned. `crank recover --from STORE` fails until the nodes have been restarted, though the scrub has found the damage. The same holds if the checkpoint after a gap is lost.

**Cause.** Only a gap at the uploader's frontier starts `carry_fresh_start`. The scrub's finding never reaches it.

**To try.** Let the scrub start it.
