# The simulator demanded a reopening from a checkpoint that no disk had

Found by `seeds::every_seed_that_ever_failed_passes`, once other changes had shifted the course of seed 1799107652000649. It is no bug of the system.

## How it showed

"The cluster does not reopen". Two of a kernel's three voters were wiped. The third was restored from a backup of the moment when it was a learner
with a log from batch 180 on, and had yet to fetch its checkpoint. The former members had deleted their data. Then the kernel was wanted on other nodes.
After the vouch it stayed shut, and that replica said that it was `loading a checkpoint of batch 179 or later, but has found none`.

## Cause

That is what [a vouch cannot mend](../../docs/operations/recovery.md#forced-recovery). To go on would give up the whole kernel, which a disk that comes back might save,
so it is the operator's to decide. The simulator knew of this state, but looked for it only among the wanted replicas.

Two things in the trace mislead. The "furthest log" that "ends at 0" is the furthest of the voters, and the survivor's own log names it a learner.
And one wanted node got no vouch, since the simulator's operator skips a node that has no replica and is no voter. It held nothing, and the rest were a majority.

## Fix

The excuse is no wider. If a replica that is not wanted is in that state, and no replica at all has the checkpoint, the operator now
gives it up and vouches again. The cluster must then reopen, and meet every later demand.

## Test

The seed, on the commit where it failed, takes the same course up to there and then passes. The stories in `vouching/stranded.rs` force the state,
and try both remedies: a disk that comes back, and stopping the node.

## Cost

None. The system has not changed.
