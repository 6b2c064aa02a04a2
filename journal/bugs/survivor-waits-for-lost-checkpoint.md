# No vouch reopened a kernel whose survivor waited for a checkpoint that it did not need

Reproduction: the test below. The simulator found it, with seed 501107 of `majority-wipe,kill,pause,partition,loss,move,paused-vat,remedy`.

## How it showed

A replica had to load its kernel again, just as the other two lost their disks. It had a checkpoint and the log that follows, but said `loading a checkpoint`
for ever. `crank vouch` would have advised stopping that node, which gives up all that it holds.

## Cause

A replica loads no earlier checkpoint than the last that its leader has said a majority holds. That majority was gone.

## Fix

Once it has been vouched for and that checkpoint is not to be had, it settles for any that its log goes on from.

## Test

`a_survivor_that_loads_its_kernel_again_needs_no_checkpoint_that_was_lost`, among the simulator's stories. It was seen to fail without the fix.

## Cost

None.

## Independent check

The fix was read against a restart of the survivor, a vouch that comes before or after the load has failed, and the loss of only a minority. No way round it was found.
Its story was run again, and no new case was written.
