# A halt that was repaired comes back when the checkpoint is damaged

**Open, with no test yet.** The full check of the promises found it on `0a256747`, with seed 667785, in the cluster `spread`.

A drill made a replica diverge at batch 378. It was repaired, served, and even led. A thousand batches later, a bit of its `checkpoint` file was flipped while its node was down.
At the next start it said `halted before the restart`, of batch 378, and did not mend itself from its peers. No answer was wrong, and the kernel had its other replicas.

The file `halt` was still in its folder. It seems that only a later checkpoint shows that a halt is over. `crank repair` should end it, but that was not tried.
