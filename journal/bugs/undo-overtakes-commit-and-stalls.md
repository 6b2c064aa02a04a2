# An undo came before the commit of its change

Reproduction: `undo-overtakes-commit-and-stalls`

Found by an independent check of the kernel's transactions.

## How it showed

With three kernels and one slow link, an actor's first undo failed as "does not exist", and the request stalled.

## Cause

The undo's premise was compared with the committed life of the actor, without the lock that the open part held.

## Fix

A message with a premise first takes the locks of what that is checked against (`lock_for_premise`).

## Test

`kernel/decided::an_actors_first_undo_waits_for_it`

## Cost

Such an undo waits for the `Commit`.
