# A kernel went on without confirmed batches, though a running replica had heard of them

Reproduction: the test below. Seed 501108 of `majority-wipe,kill,pause,partition,loss,move,paused-vat,remedy` showed it, while the simulator still restored backups from before a move.

## How it showed

A group of five shrank to nodes 1, 2 and 5 at batch 50. Nodes 3 and 4 missed that. Then 1 and 5 were wiped, and 2 was restored from before the change. No log went
beyond batch 47, so the five elected a leader and replaced batch 48, with no vouch. Three of five disks were bad, which is more than the promise covers.
But node 3 had never stopped, and had been referred to the members of batch 50. A batch that a running replica knows to be committed is meant to keep the kernel shut.

## Cause

A referral names committed members, but goes only to the node's routes. The replica's testimony does not include it.

## Still open

No fix was tried. A replica would have to testify to the referral's batch. A referral carries no term, so it cannot be compared with a log from after a vouch, and the message would have to change.
Had node 3 restarted too, nothing could have told.

## Test

`a_replica_that_was_told_of_a_committed_move_keeps_the_kernel_shut_without_it`, among the simulator's stories, is expected to fail. Its trace shows the referral arrive before the backup is restored.
