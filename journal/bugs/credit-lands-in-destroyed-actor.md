# A payment into a destroyed actor got 200

Reproduction: `credit-lands-in-destroyed-actor`

Found by an independent check of the kernel's transactions.

## How it showed

A payer on another kernel credited a wallet that had given an undo and was then destroyed. The next wallet of that name had the money.

## Cause

The end of a handler looks for amounts at an actor whose constructor has not run. A part only reserves room, unless the actor has no rows at all, and this one had its status left.

There were two more ways in. With a workflow as the caller, a call after the credit hid it from that check. And a `split` that a transaction had asked for could open branches after a `destroy`.

## Fix

A part changes the escrow in place whenever the actor does not exist, as a single kernel does. The check sees all of the handler's effects. A home that does not exist neither splits nor serves a branch.

## Test

`kernel/write_sets::no_credit_lands_in_a_destroyed_actor` and `a_split_that_is_asked_for_before_a_destroy_opens_no_branches`

## Cost

One look at the root value for each change at a part.
