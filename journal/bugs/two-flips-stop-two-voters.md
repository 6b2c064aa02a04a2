# Two flipped bits in an uncommitted batch stopped a group of two voters for good

Reproduction: none but its test. It was a limit of [lone-flip-waits-for-ever](lone-flip-waits-for-ever.md).

## How it showed

Two bits of a batch flipped before its leader wrote it, and the only other voter never got it. A demotion leaves such a group. The holder could not lead, and would not vote for a shorter log.

## Cause

A replica never gave up an entry that it could not mend, though the same damage to a sector only costs it the end of its log.

## Fix

A peer with a whole disk now says that it lacks an entry. If all do, its own disk's copy is damaged too, the search has found nothing, and the entry is not known to be committed, the replica goes on as one whose disk has lost its log from that entry on.
So it is `damaged` until it has caught up, and the usual argument of [recovery](../../docs/recovery.md) applies. The entries stay on its disk until a leader's take their place.

## What no fix can reach

A replica without peers may have confirmed that batch, and nothing holds its bytes. A checksum of 64 bits cannot mend damage of any size, so it stays shut. It gives no wrong answer.

## Test

`flips::a_flipped_batch_that_no_peer_was_given_does_not_stop_a_group_that_needs_its_holder` has cases with two bits, and was seen to fail without the fix.
`flips::a_confirmed_batch_with_two_flipped_bits_is_not_dropped_while_its_other_holder_is_silent_or_blank` guards the other side.

## Cost

Peers have a new message, `NoEntry`, which changes the peer protocol. The group still waits for the search to end, which takes hours for a batch of a megabyte.

## Independent check

The drop was forced in groups of two and of three. It [lost a confirmed batch](slow-disk-drops-a-batch.md) that the replica's own disk still had, which is fixed.
A batch that is known to be committed is not dropped for a peer with an old disk, and either node may restart just after a drop. Both have tests in `flips`.

By reading, a `NoEntry` that is stale or wrong does no harm while the holder's is the only bad disk. The holder only comes back as a damaged one, and then takes its floor from fresh answers, as after any start.
A peer that has cut the entry says nothing, and a sole voter with learners stays shut until an operator vouches.

One case has changed for the worse, and needs two bad disks. If the batch is damaged on its holder's disk, that node has restarted, and the only other holder comes back with an older disk, no intact copy is left.
The group used to wait for ever, and now goes on without the batch, with no more word than the warning of a damaged log. It does the same if a sector is lost instead of two bits; both were run. That is among
[what cannot be detected](../../docs/recovery.md#what-cannot-be-detected): the peer looks exactly like one that never got the batch and has restarted, with which the group must go on.
