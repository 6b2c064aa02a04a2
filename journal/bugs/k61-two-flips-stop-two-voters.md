# Two flipped bits stop a kernel with two voters

**Open.** This is K61. [A fix was tried](two-flips-stop-two-voters.md), and lost a confirmed batch. That file has the proof, the remedy, and the test that is expected to fail.

The search for one flipped bit hashes the whole batch for each bit, and so takes hours for a megabyte. A checksum that locates the bit would change the format. The same remedy ends that wait.
