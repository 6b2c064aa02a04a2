# With one machine dead, a restart of another kept a kernel shut

Reproduction: `dead-plus-restart`

Found by the review of `72f2b53`.

## How it showed

One node of three was dead, and another merely restarted. Their kernel refused all input for good, and so did one of five in which two restarted. The only remedy on offer was a vouch.

## Cause

A replica that starts may have an old disk, so it must hear witnesses who overlap every majority that it was in. The dead member stayed a voter, and so stayed one of those.

## Fix

The leader [demotes](../../docs/internals/rejoin.md#a-member-that-is-away) a voter that no member has heard for three election timeouts, through a joint step. A replica that starts
beside voters that run then need not hear it. The model check was extended first, and found no harm. It does find a lost commit if the joint step is left out, or if five become three.

- **It is promoted when it is heard, not when it has caught up.** A voter that is behind is what the group had before, and every moment of waiting is one in which the other two are both needed.
- **Followers say whom they hear.** Otherwise one cut link would demote a healthy member, and the leader's death would then stop the two that can talk.
- **It keeps its seat** (`Members::demoted`). As a plain learner it would have kept its group from being settled, so that the steward would not have healed it. It would also have held up
  every move, and an audit would have learnt a group of two.
- **It is still asked** unless running voters speak for the disk. The first version did not ask. One blank disk and one copy from during a demotion
  then went on by themselves, though the third was blank too, which had always kept a kernel shut.
- **It does not say `serving` until it is promoted**, since operators take that as leave to stop the next node, and so does a forced removal.

Where a group still waits, its replicas' reasons and the refusal name the remedy that loses nothing: an empty node in the dead one's place.

## What no fix can reach

A restart before the demotion is committed, a restart of most replicas together beside a dead one, as after a power cut, and two restarts together in a group of five that has two dead. The survivors cannot
tell these from a past in which the absent and disks that were since rolled back committed more. In the last case a second demotion would shrink the majority to two.

## Test

The stories `dead_and_restart`, `dead_and_restart_of_five`, `heard_by_a_follower`, `demoted_and_dead`, `demoted_and_wiped` and `demoted_and_moved`. They were seen to fail without demotion, and `heard_by_a_follower` and `demoted_and_wiped` each without its own rule. The simulator's siege now
restarts some of the survivors, on spoilt disks too, and demands that they work again. The model has five new scenarios, two walks and two broken rules.

## Cost

- While one of three is demoted, the other two are both needed. If one of them dies before the third is back and promoted, the group waits for it, or for an empty node in its place. A vouch needs that too.
  Before, it went on if the third had only been paused or cut off.
- A demotion and a promotion each take two batches and a checkpoint.
- `Members` has a new field, in batches, labels and messages. A follower's `Testimony` lists the peers that it hears.

## A member that has just come back

A full run of `checks/promises` met the first of these costs twice. A node was paused for three seconds and demoted, and others were cut off within a second of its return. Most of the group ran and could talk, and waited.

No fix can keep both. Say that 3 is demoted, and 1 and 3 commit without 2. Then 2, and 1 on a copy of its disk from before, see just what they would after a restart beside a dead 3.
They must go on in that case, and would lose the commit in this one. So 3 may count only once 2 has stored its promotion.
It is the same in a group of five. If 3, 4 and a demoted 5 could commit, then 1 and 2, with 3 and 4 on older copies, would see just two restarts beside a dead 5, and must go on from those.

## Independent check

- Two voters that were restored from copies made during a demotion [overlooked a third that was merely slow](restored-voters-overlook-the-third.md). That is fixed.
- The tests in `stories/demotions.rs` found nothing more. A voter dies, with or without its disk, in each of the first 12 ms after the demoted member's return. One dies at the first moment at which that member says `serving`. Both voters are wiped.
- A forced removal is decided on a survey. If the third member falls silent just then, and the removal takes seconds to arrive, the removed node may be one of the last two voters. The kernel then needs a vouch, which loses nothing (tested).
- By reading: a member that is promoted before it has caught up still keeps to its floor. Signatures need as many seats as before. A replaced disk is barred by a witness in every majority that its old process could gather.
