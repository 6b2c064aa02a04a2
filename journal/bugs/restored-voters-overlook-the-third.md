# Two restored voters lost confirmed batches that the third member held

Reproduction: the test below. The [demotion of absent voters](dead-plus-restart.md) brought this bug.

Found by an independent check of [dead-plus-restart](dead-plus-restart.md).

## How it showed

Nodes 1 and 2 were backed up while node 3 was demoted. It was promoted again, and a call was confirmed. Both backups were then restored while node 3 stood still for two seconds, and the two replaced that call's batch.
Two bad disks of three are more than the promise covers. But before there were demotions, they had waited for node 3 and lost nothing.

## Cause

Both copies said that node 3 need not be heard, so it got only the two heartbeats that any straggler gets. A busy machine takes longer than that to connect.

## Fix

A demoted member is left out only on the word of voters that have joined, and so cannot be old copies (`rejoin/verdict.rs`). They must overlap every majority: one of two, or two of four.
Otherwise it must be heard, however long that takes, and its log counts as a voter's. The replicas' reasons and the refusal name the remedy that loses nothing, an empty node in its place.

The first fix waited 30 heartbeats for it and then went on. That only made the hole narrower, and is gone. The model check showed three more ways to the same loss:

- **One voter that has not restarted is not enough of five.** It may have been cut off while the three others promoted the member and committed with it.
- **The member is sent batches while it is demoted.** It may be the last to hold one, so its log sets the floor too. A replica whose floor only that member may reach says so.
- **The joint step of a move forgot it.** A copy from that step named two old voters and no third. That step now names the demoted member too.

## Test

The model was extended first. It spoils any number of disks, so long as one good one holds every commit and the latest term. A group that demotes nobody, which is the rule from before there were demotions,
survives that (`holds_for_one_good_disk_of_three`). The four scenarios `old_voters_*` demand the same with a demotion, and so do two random walks. All four failed on the code that waited 30 heartbeats,
three of them by a lost commit. Two were then given longer openings to take less time, and `every_rule_is_needed` shows that one of those still finds the loss.

In the story `demoted_and_restored` the member is now silent for a minute. `demoted_and_power_cut` shows the wait, the reasons, and that an empty node ends it with nothing lost.
A test in `lost_majority` does the same with real processes. Their refusal had not named the remedy, since a node that has just started first asks which apps are deployed.

## Cost

- If both other replicas of three restart together beside a dead one, or three of five, the kernel waits for that one or for an empty node in its place. It did so before there were demotions too.
- So does one whose second voter restarts on an older log before the first has caught up, until one of the two has heard that member.
- `Members::demoted` is also set in the joint step of a move, in batches and messages. In the joint steps of a move and a promotion, the demoted member's signature counts among the outgoing.

## Independent check

- The wide search `wide_one_good_disk_in_an_absence` failed on progress. The replicas [waited needlessly](own-floor-never-falls.md), and the code was fixed, not the demand.
- By reading, each of the five joint steps seats the demoted member in the right half. Its signature counts only where it has a seat, and a majority of the seats is as many as before.
- With real processes, in secure clusters of three and five, the others restarted one by one beside a dead member and went on. Restarted together they waited, and an empty node ended that in about two seconds.
