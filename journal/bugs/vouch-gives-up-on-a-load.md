# `crank vouch` reported a failure while a checkpoint was still loading

Reproduction: `lost_disks::with_two_disks_wiped_it_goes_on_from_the_third` and `with_every_log_lost_it_goes_on_from_a_checkpoint` failed on a busy machine.

Found by two tests that failed.

## How it showed

After 15 s the command failed, and suggested stopping the node that was loading and vouching again. That would have given up the last copy. The vouch itself still stood, and took effect once the load had ended.

## Cause

The status was the same for a load that was at work and for one that had nothing to load, so the command could only go by its timeout.

## Fix

A replica whose archive has looked everywhere in vain says that it `has found none`. While any other is loading, the command's timeout does not run, and it says for which node it waits.
A node that is short of room is not waited for in this way.

## Test

`lost_disks::a_vouch_waits_for_a_checkpoint_that_takes_longer_than_its_timeout_to_load`, in which the checkpoint's files are named pipes. It was seen to fail without the fix. The two tests above are unchanged.

## Cost

Where no disk has the checkpoint, the command fails up to ten seconds later. If a disk hangs, it waits until it is interrupted. A replica's reason has new words.

## Independent check

A replica that had once found no checkpoint went on saying so while it fetched one from a disk that had been brought back. The command's timeout then ran, and it gave the same bad advice.
The archive now reports that it is fetching, which ends those words. `vouching::a_replica_that_has_found_a_checkpoint_at_last_no_longer_says_that_it_has_none` was seen to fail without that.
