# A kernel does not reopen after most of its disks were wiped in mid-move

**Fixed.** Found by the simulator, with seed 85012594 on `96095e44` (K51).

## How it showed

Three nodes were wiped while replicas moved. Kernel 0 stayed shut, and blamed two nodes that seemed to be learners.

## Cause

The simulator's operator was at fault. The leader began the joint step 170 ms after those learners were wiped, so most of its new voters were blank, and it was right to shut. But the operator vouched only for kernels that were hurt at the moment of the wipe.

## Fix

The operator also vouches for a kernel that says it is shut, if most of some list of its voters were wiped. With that change alone, the seed passes on `96095e44`.

## Test

`a_kernel_reopens_after_most_new_voters_were_wiped_as_the_joint_step_began` pins the state, and shows that a vouch ends it.
