# A simulated kernel stayed shut after a move to two nodes that each had two machines

**No bug.** The simulator reported it, with seed 1799509497014253 at `eee49915`.

Nodes 6 and 7 acknowledged the joint step to voters 5, 6 and 7, and then both lost their disks to empty machines. A kernel that has lost most of its voters' disks must stay shut until somebody vouches, and it said so.

The simulator promises to harm only a minority unless its operator will vouch. It had not counted node 6, which held no replica when its second machine came. Now it counts such a node when a kernel is placed there (`Wounds::try_place`).
`a_kernel_reopens_after_most_new_voters_were_wiped_as_the_joint_step_began` pins the same state, and shows that a vouch ends it.
