# A vouch that had failed took effect later, on a healthy kernel

Reproduction: `failed-vouch-stops-kernel`

Found by the review of `72f2b53`.

## How it showed

An operator vouched at a node that was cut off, and the command failed. When that node was back, its kernel was reopened, and refused all input
for as long as another kernel was down.

## Cause

A replica moved to a new era as soon as it was vouched for, and Raft spread that term to its peers. One that had not joined would also join on
no evidence at all, and one that had to wait kept the operator's word for ever.

## Fix

A vouch changes nothing until it has reached [a majority of the voters](vouch-splits-brain.md). Only a replica that then joins on its strength moves to the new
era, since a majority without such a replica has lost nothing. A vouch ends when a leader is heard, and lapses after 60 heartbeats.

A wait for a checkpoint to load may last longer. So a replica remembers who has answered with something to keep, and does not go on without them.

## Test

The simulator's story `stray_vouch`, which was seen to fail without the fix, and its new fault `stray-vouch`. In `rejoin`,
`a_vouch_that_reaches_only_a_minority_lapses` and `a_vouch_that_waits_for_a_checkpoint_does_not_go_on_without_its_replica`.

## Cost

`POST /v1/nodes/N/kernels/K/vouch` must be sent to most of the voters, also to those that have caught up. `crank vouch` always did so.

## Independent check

The fix was read, and the reproduction was run again on a very busy machine, after the later changes to vouching. It is gone.

A plain `POST /vouch`, which then had no guard against a repeat, was later sent to three real nodes every 2.5 s for 150 s under load, while they were killed and paused. The kernel was reopened ten more times, and all 3,678 confirmed writes were still there.
A repeat needs most voters, and so hears of each commit unless another disk has been lost since. It is a vouch like any other, though: one replica was left out, and halted. With one more lost disk [it did lose a request](late-vouch-loses-requests.md), so it is now refused.
