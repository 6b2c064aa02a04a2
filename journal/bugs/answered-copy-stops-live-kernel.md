# A forced recovery on copies that had been answered stopped the live kernel

**Ended by [a new design](../identity.md).** Copies do not start, and nothing in the store stops a running node. The rest of this file is of the time before.

An independent check of [the holder](../the-store-as-witness.md#the-holder) found it.

Copies of all folders booted on another network, with the live cluster's store, and logged that they archive nothing. An operator vouched for them, and the live kernel stopped.

Every process noted its reopenings in the store. Now one that has been answered, or that waits for an answered fellow, notes none. The test is `a_copy_that_was_answered_notes_no_reopening`.

The cost is that such copies serve beside the live cluster, as cold copies do.
A vouch that comes before the copies have read their answer is still noted. To wait until a process holds would delay the note of a true forced recovery, and [replaced disks](k11-two-machines-as-one-node.md) would serve for that much longer.
