# A kernel waits for a dead node, though a majority is up

**Ended by [a new design](../identity.md).** The wait is needed, but `crank status` names it and `crank nodes lost` ends it. The rest of this file is of the time before.

This is K116, which a review found. No fix is possible while any one disk may be an old copy.

Say that nodes 1 and 3 confirm a batch which node 2 misses. Then the power fails, node 3 never returns, and node 1 starts on a copy from before that batch.
Nodes 1 and 2 now have the very disks that they would have if the batch had never been. If they went on in that case, they would lose a confirmed batch in this one, with only one bad disk.

A setting that trusts the disks would give that promise up. An operator can already say that the third disk is gone, by starting an empty node in its place, and the kernel then goes on.

`two_of_three_go_on_after_a_power_cut_from_which_the_third_never_returns` is expected to fail.

**Still open:** two of five die while a third is demoted, and `crank nodes lost` does not end the wait. An empty node at a dead one's address does.
Counting the demoted member again, [as with three](k68-forced-removal-shuts-a-kernel.md), needs the model of rejoining to show that a restart then misses no commit.
`three_of_five_go_on_once_two_that_died_beside_a_demoted_member_are_given_up` is expected to fail.
