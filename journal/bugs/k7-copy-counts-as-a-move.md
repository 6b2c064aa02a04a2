# A copy of a data folder takes the place of a node that answers nobody

**Ended by [a new design](../identity.md).** A folder starts only at its own address. The rest of this file is of the time before.

This is K7, which a review found. No fix can reach what is left.

## How it showed

A backup was tried while its node was down or out of reach. The copy counted as a move, and the real node had to stop.

## Cause

Nobody but the copy looked for the original, and a copy that reached nobody went on.

## Fix

A place is [taken only once others have looked for its holder in vain](../taking-a-place.md). A copy is refused if its node answers, or [has started since](old-machine-displaces-moved-node.md), and waits if too few members answer.
It also [asks through the shared store](../the-store-as-witness.md), so copies on another network no longer write there beside the live cluster.

## What no fix can reach

The copy is of the node's latest start, half of the other nodes answer it, and the node answers neither them nor the store. Every disk and message is then the same as if the node had crashed and its disk had been
put into another machine, which the manual promises to work. Nothing confirmed is lost, since the copy rejoins as any old disk does. The original stops when it wakes.

## Test

`a_caller_does_not_displace_a_process_that_answers_and_is_not_believed_of_others`, and `a_copy_that_reaches_only_the_store_is_refused_while_its_node_runs`, whose copy served before the fix. `a_copy_of_a_node_that_answers_nobody_does_not_displace_it` is expected to fail.

## Cost

A member calls a restarted node back before it first hears it. That takes up to a second if the node's last address is silent. A copy that was turned away must restart before it can move.
