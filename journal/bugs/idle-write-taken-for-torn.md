# Damage to an idle node's last write was taken for a torn tail

Reproduction: none but the test.

Found by an independent check of [sound-log-called-damaged](sound-log-called-damaged.md).

## How it showed

A lone node confirmed a request and fell idle. In a copy of its folder, as a crash would leave it, one bit of that request was flipped. The log opened without a word.

## Cause

Damage is told from a torn tail by the stamp of a later write. Only a start and a clean stop wrote one for that purpose, so an idle node's last write lacked it for as long as it stayed idle.

## Fix

The log's thread writes that stamp once it has had nothing to write for 250 ms, unless the disk is short of room.

## Test

`bad_disks::damage_to_the_last_write_of_a_node_that_fell_idle_is_not_taken_for_a_torn_tail`, which waited in vain without the fix.

## Cost

A node syncs once more each time that it falls idle. A lone replica with such damage now refuses to start, as it does for any other.

## Independent check

The last write before a crash still lacked its stamp, and a lone replica lost a confirmed request that way without a word. A write for a kernel with one voter now gets its stamp before it counts as
saved, so each such write takes two syncs. That was not measured. `bad_disks::damage_to_what_a_lone_replica_confirmed_just_before_a_crash_is_noticed` failed without that.

Other kernels have the batch on a peer too. The stamp is left out only if the log has no room for it even in its reserve.
To lose that write unnoticed then takes a crash and damage to it as well, on a kernel's only disk, which is beyond [what is assumed](../../docs/guide/guarantees.md#what-is-assumed).
