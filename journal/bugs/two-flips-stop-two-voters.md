# Two flipped bits in an uncommitted batch stopped a group of two voters for good

Reproduction: none but its test. It was a limit of [lone-flip-waits-for-ever](lone-flip-waits-for-ever.md).

## How it showed

Two bits of a batch flipped before its leader wrote it, and the only other voter never got it. A demotion leaves such a group. The holder could not lead, and would not vote for a shorter log.

## Cause

A replica never gave up an entry that it could not mend, though the same damage to a sector only costs it the end of its log.

## Fix

A peer with a whole disk now says that it lacks an entry. If all do, the search has found nothing, and the entry is not known to be committed, the replica goes on as one whose disk has lost its log from that entry on.
So it is `damaged` until it has caught up, and the usual argument of [recovery](../../docs/recovery.md) applies. The entries stay on its disk until a leader's take their place.

## What no fix can reach

A replica without peers may have confirmed that batch, and nothing holds its bytes. A checksum of 64 bits cannot mend damage of any size, so it stays shut. It gives no wrong answer.

## Test

`flips::a_flipped_batch_that_no_peer_was_given_does_not_stop_a_group_that_needs_its_holder` has cases with two bits, and was seen to fail without the fix.
`flips::a_confirmed_batch_with_two_flipped_bits_is_not_dropped_while_its_other_holder_is_silent_or_blank` guards the other side.

## Cost

Peers have a new message, `NoEntry`, which changes the peer protocol. The group still waits for the search to end, which takes hours for a batch of a megabyte.
