# Two flipped bits stopped a kernel with two voters

**Fixed in part.** This is K61. A batch that is damaged in memory [no longer reaches the disk](two-flips-stop-two-voters.md), so no group waits for it, however many bits have flipped and however large it is. That file says what is left.
