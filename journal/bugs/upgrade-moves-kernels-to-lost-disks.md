# An upgrade moved replicas to stand-ins, whose data it threw away

**Fixed.** Found by an independent check of the operator's tools.

## How it showed

Every step passed, but a kernel that had three replicas was in one new folder, and stayed shut.

## Cause

The old control plane runs in the copies. It took each stand-in for an empty, healthy node, and balanced onto it.

## Fix

A stand-in runs only if the map gives it a replica. The upgrade also fails, with nothing changed, if any stand-in has gained a replica or a kernel's majority would not be written.
Turning balancing off in the copies was rejected on paper, since that order would race with the first moves.

## Test

`a_stand_in_runs_only_if_the_map_gives_it_a_replica` forces the first rule. The whole story is only in the reproduction, which takes nine nodes and a machine that is 25 s late.

## Cost

Where a stand-in must run and attracts a replica, the operator has to turn balancing off and upgrade again.
