# A kernel went on without confirmed batches, though a running replica had heard of them

Reproduction: the test below. Seed 501108 of `majority-wipe,kill,pause,partition,loss,move,paused-vat,remedy` showed it, while the simulator still restored backups from before a move.

Found by the simulator.

## How it showed

A group of five shrank to nodes 1, 2 and 5 at batch 50. Nodes 3 and 4 missed that. Then 1 and 5 were wiped, and 2 was restored from before the change. No log went
beyond batch 47, so the five elected a leader and replaced batch 48, with no vouch. Three of five disks were bad, which is more than the promise covers.
But node 3 had never stopped, and had been referred to the members of batch 50. A batch that a running replica knows to be committed is meant to keep the kernel shut.

## Cause

A referral names committed members, but goes only to the node's routes. The replica's testimony does not include it.

## Fix

A referral now carries the term and index of its sender's last commit. A replica keeps the furthest such position that it is told, and testifies to it like one
of its own, so the peers that start find a commit that no log holds, and stay shut. The term makes it earlier than any log from after a vouch.

The same held for a follower that hears its leader and is sent no entries. Raft tells it only of commits that it holds, so the leader's verdict now carries that position too.

Nothing of this is saved. Had node 3 restarted too, nothing could have told, and [the limits](../../docs/operations/recovery.md#what-cannot-be-detected) say so.

## Test

`a_replica_that_was_told_of_a_committed_move_keeps_the_kernel_shut_without_it` and `a_follower_that_was_told_of_commits_which_it_lacks_keeps_the_kernel_shut_without_them`,
among the simulator's stories. Both were seen to fail without the fix. Each also demands that a vouch then reopens the kernel.

The simulator again restores backups from before a change of members beside a wiped majority. It leaves out only those of which no disk and no running replica would show anything.
If only a running replica would, the storm ends there, since a restart would erase that.

## Cost

Two messages have changed: `Referral` and `Verdict` each carry a position.

## Independent check

By reading, a position that a replica was told cannot shut a kernel wrongly. It was committed, a loss is declared only after asking afresh, and any log from after a vouch is later.
The simulator had left out some backups from before a demotion, and [now restores them](../replaced-tests-first-fixes.md#demoting-a-voter-that-is-away).
