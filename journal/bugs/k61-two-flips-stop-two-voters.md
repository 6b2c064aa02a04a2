# Two flipped bits stopped a kernel with two voters

**Fixed as far as it can be.** This is K61. A batch that is damaged in memory [no longer reaches the disk](two-flips-stop-two-voters.md), so no group waits for it, however many bits have flipped and however large it is. One that is damaged on the disk is given up if the other voter has run on without it. That file proves that what is left must wait: after a restart of both, the same two disks can hold a confirmed batch whose other copy was rolled back.
It gives no wrong answer, and is among [the assumptions](../../docs/guide/guarantees.md#what-is-assumed).
