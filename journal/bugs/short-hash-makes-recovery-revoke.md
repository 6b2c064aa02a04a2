# Two requests with the same short hash were mixed up in a redo

- **Found by** an independent check of the design.
- **It showed** as revoked requests, where nothing was lost. 160,000 requests were enough.
- **Cause.** First values and rejections were looked up by 32 bits of a key's digest.
- **Fix.** They go by a step's name, which has 64 bits of its lineage. Short hashes still group steps for the comparison, where two that collide are judged together.
- **Test.** `redo_steps::requests_whose_short_hashes_are_the_same_are_told_apart` in `kernel/tests/kernel`.
- **Cost.** None.
