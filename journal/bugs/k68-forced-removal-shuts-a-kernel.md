# A forced removal shut a kernel whose third member fell silent just then

**Fixed.** This is K68, which an independent check of [demotions](dead-plus-restart.md) found by reading.

## Cause

The third member may fall silent after any check. It is then demoted, and the removal takes one of the last two voters. Only a leader can promote the third when it returns, and nobody can elect one.
The same wait followed the death of either voter, and `crank nodes lost` did not end it.

## Fix

While one of two voters is given up, the demoted member counts again (`node/src/consensus/members.rs`). The log's members do not change for that, so the promotion takes its usual joint steps.
A node that is removed while it has seats counts as given up.

[Two earlier rules](../identity.md#options-for-a-dead-node) committed on one disk, or skipped the joint step. This one does neither.

## Why that is safe

- Every quorum is two of the same three seats, whoever has heard of the order. So any two overlap, which is all that Raft needs.
- The new quorum holds the voter that is left. A replica that restarts must hear a voter that has joined, or all three, as before. So it hears that one, or else the voter that was given up.
- If that has returned, it has joined only after the other voter learnt of its new start. That news travels ahead of every later acknowledgement, and ends the rule. So its floor covers all that the rule committed.
- If it never stopped, and the other voter comes back on a disk from before the order, those two can go on without such a commit. That is two bad disks of three, just as with an empty node in its place.

With five seats the new quorums would not all hold one of any two voters, so a restart could miss a commit. Four voters can spare one anyway. If two die while the fifth member is demoted, it still takes an empty node or a recovery.

The model of rejoining does not have this rule, and the simulator's random faults give up no disk.

## Test

`demotions::a_kernel_goes_on_by_itself_though_a_voter_is_removed_during_a_demotion`, `a_second_fault_while_a_demoted_member_counts_for_a_lost_voter_costs_only_time`, and on real nodes
`lost_nodes::a_kernel_whose_voter_has_died_while_another_member_was_demoted_says_what_ends_the_wait`.
