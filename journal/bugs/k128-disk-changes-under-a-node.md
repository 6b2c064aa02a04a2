# A disk that changed under a running node went unnoticed

**Fixed as far as it can be. The rest is among [the assumptions](../../docs/guide/guarantees.md#what-is-assumed).** This is K128, which a review found by reading.

## How it showed

A node whose folder was emptied, swapped or rolled back went on confirming writes that the folder did not hold.
A machine that resumed from a snapshot of its memory voted as if it had forgotten nothing, and a confirmed batch was replaced.

## Cause

A node reads its log only as it starts.

## Fix

The node dates an empty file, `stamp`, in each second in which it has written. If the folder comes to hold another stamp or none, it exits with 1, and its next start rejoins as with any old disk.

A resumed machine's clocks are behind, which its first peer tells it. It then rejoins as after a restart, unless that peer shows that it was only suspended (`replica/late_proof.rs`).
A leader and its follower can show that, since each echoes the last reading of the other's steady clock. To rejoin after every suspension was tried first, and kept a suspended leader from going on beside a dead follower.

## What no fix can reach

A process that is rolled back together with its disk has the very state of one that was paused. If the snapshot is under two seconds old, or the hypervisor moves the steady clock on, it also hears the same, and a paused one must then go on.
So does a follower whose wall clock is put right before it hears the other follower, and a leader whose only living follower was cut off from it ever since the snapshot.
The proof takes two runs. In one, the leader commits a batch with the first follower, and dies, and that follower is rolled back to before the batch. In the other there is no such batch, and the follower is only paused.
Both survivors have the same states and get the same messages. They must elect a leader in the second run, since only a minority has failed, and so they lose the batch in the first.
Only a hypervisor could tell it. Likewise, a device that is rolled back under a mounted file system is hidden by the system's cache.

## Test

`a_node_whose_folder_is_taken_from_under_it_stops_and_rejoins` and `a_stamp_is_gone_once_an_earlier_copy_is_put_back_in_any_way`.
`a_process_whose_clocks_show_a_suspension_rejoins_before_it_votes_or_leads` failed with `batch 2 has changed` before the fix.
`a_process_that_is_rolled_back_and_one_that_missed_a_batch_do_not_go_on_without_it` is expected to fail.

## Cost

One look at a file each second. A change goes unnoticed for that long.
A follower that is suspended within seconds of its leader's death now counts as restarted, so the kernel waits for that leader or its replacement.
