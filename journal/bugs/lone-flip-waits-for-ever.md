# A lone replica waited for ever for an intact copy of a batch

Reproduction: none but the test. It is what was left of [flipped-bit-poisons-history](flipped-bit-poisons-history.md).

Found by an independent check of [flipped-bit-poisons-history](flipped-bit-poisons-history.md).

## How it showed

A bit of a batch flipped in memory before the batch was written. The replica asked its disk, which had the same bytes, and had no peer to ask.

## Cause

No intact copy exists, and the batch cannot be dropped, since it may have been confirmed.

## Fix

The replica flips each bit in turn until the batch's checksum of 64 bits is right. It hashes 64 MiB at each heartbeat, so the node's other work goes on.

## Test

`flips::a_lone_replica_finds_a_bit_that_flipped_before_it_reached_the_disk`, which failed with the fix taken out.

## Cost

The search takes one heartbeat for a batch of 2 KiB, and hours for one of a megabyte (computed, not measured). It is repeated at each start until the log is cut.

## Limits

Two flipped bits in one batch cannot be found in this way. If both flip before the batch is written or sent, and the other replicas are no majority without this one, the kernel stays shut. It gives no wrong answer.
That is beyond [what is assumed](../../docs/guide/guarantees.md#what-is-assumed): the replica's disk is damaged, and a group of one has none to spare. For a group of two voters it is [an open bug](two-flips-stop-two-voters.md).

## Independent check

By reading, a wrong batch would need a collision of the 64-bit checksum with one of its own neighbours, about one chance in 2^41 for a megabyte that has more than one flipped bit.

The same wait was reproduced in a group of two voters, which is what a demotion leaves. Only the old leader had the batch. It could not lead, and would not vote for a shorter log.
A replica with peers now searches too, after ten election timeouts. `flips::a_flipped_batch_that_no_peer_was_given_does_not_stop_a_group_that_needs_its_holder` failed without that.
