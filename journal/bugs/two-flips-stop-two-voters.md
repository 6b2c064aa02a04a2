# Two flipped bits in an uncommitted batch stop a group of two voters

**Fixed in part.** It was a limit of [lone-flip-waits-for-ever](lone-flip-waits-for-ever.md).

Who found it is not recorded.

## How it showed

Two bits of a batch flipped before its leader wrote it, and the only other voter never got it. A demotion leaves such a group. The holder cannot lead, and will not vote for a shorter log.

## Cause

A replica never gives up an entry that it cannot mend, and its search finds only one flipped bit.

## What was tried, and why it was undone

A peer with a whole disk said that it lacked the entry. If all did, the search had found nothing, and the entry was not known to be committed, the replica went on as one whose disk has lost its log from that entry on.
That ended the wait, but an independent check found two ways in which it lost a confirmed batch.

- The replica [took its own disk's silence for a no](slow-disk-drops-a-batch.md). That could be mended.
- If the batch was damaged on its holder's disk, that node had restarted, and the only other holder came back with an older disk, the group went on without the batch, with no more word than the warning of a damaged log.
  It used to wait. That cannot be mended, since the peer looks exactly like one that never got the batch and has restarted.

A silent loss is worse than a wait, so the code is as it was before. No format or message has changed.

## Fix

The log checks each batch against its checksum once the engine has copied it, and before it is written. If one is damaged, nothing of that write is saved, and the node exits with 1.
That is a crash before the write, which loses nothing. A later flip reaches either the engine's copy or the one that peers are sent, and never both. It costs one more hash of each batch, on the log's thread.

Two bits may still flip in the engine's own copy, in the microseconds before it takes its checksum, and the node may then crash before any peer has the batch.
So the drop is back, with a stricter witness. A peer says that it lacks an entry only if it has *caught up* since its start. It then holds all that it ever helped to commit, since a peer on an old disk takes the holder's log as its floor, and cannot reach that.
Every voter must say so, and the holder's own disk must have given a damaged copy. The damaged entry may name members, so the group must not be joint, and the log must name no members after it. A demoted member need not answer.

## What no fix can reach

If the other voter has restarted too, the two disks are the same as in the second case above.

The group waits, and gives no wrong answer. The holder's `reason` says that `its copy of batch N is damaged, and it waits for an intact one`.

To end the wait, stop that node, move its data folder away, and start it empty. It is rebuilt from the other voter, and no vouch is needed. If that voter has restarted too, a demoted member [must be heard](../../docs/internals/rejoin.md#a-member-that-is-away) as well.
First make sure that no other node's disk is old or damaged. If one is, the batch may have been confirmed, and would be lost without a word.

A replica without peers may have confirmed that batch, and nothing holds its bytes. No fix can reach that, so it stays shut.

## Test

`log::a_batch_that_was_damaged_in_memory_is_never_written` failed before the fix, since the write succeeded. The others are in `flips`, among the node's tests, whose time is simulated.

- `two_flipped_bits_in_a_batch_that_no_peer_was_given_do_not_stop_two_voters` was expected to fail, and now passes.
- `two_voters_that_wait_for_a_damaged_batch_go_on_once_its_holder_is_started_empty` shows the remedy, where the peer has restarted too.
- `a_group_does_not_go_on_without_a_damaged_batch_that_a_rolled_back_peer_has_forgotten` was seen to fail with the fix that was undone. Three more tests forbid a drop in other cases.
