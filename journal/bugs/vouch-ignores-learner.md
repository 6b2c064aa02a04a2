# A vouch gave up batches that a learner held

Reproduction: `vouch-ignores-learner`

Found by the review of `72f2b53`.

## How it showed

Two voters lost their disks while a learner that had caught up was taking the third one's place. `crank vouch` listed the learner as a source,
and then went on from the third voter's old log.

## Cause

Only voters set the floor. That is right while a majority of disks are good, because what a learner alone holds was then never committed. It is
wrong once the voters' copies are lost.

## Fix

After a vouch, the floor and the checkpoint are the furthest of any member's, and replicas wait for a learner's answer as for a voter's, even if it
is no longer wanted. The learner then leads as a caretaker until the voters have its log.

## Test

`after_a_vouch_what_only_a_learner_holds_is_kept` in `rejoin`, and the simulator's story `vouched_learner`. Both were seen to fail without the fix.

## Cost

A learner that waits for a checkpoint which nobody has now holds a vouch up, as a voter does. The command names it.

## Independent check

Three more holders of a last copy were still passed over: [a replica that is leaving](vouch-founds-empty-kernel.md), a former member, and
[a survivor that had missed a move](survivor-missed-a-move.md). Any replica that answers is now a source, and the simulator checks that no
batch within reach is given up. The reproduction was run again, and is gone.
