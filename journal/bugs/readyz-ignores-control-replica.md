# A node was ready while its replica of the control kernel was blank

**Fixed.** Found by an independent check of the core.

## How it showed

Replacing five disks one at a time, and waiting for `/readyz`, lost every replica of the control kernel.

## Cause

`/readyz` shared its choice of replicas with `/readyz/traffic`. It also passed over replicas that had not started.

## Fix

It goes through every group in which the map gives this node a place.

## Test

`a_node_is_not_ready_while_its_replica_of_the_control_kernel_is_blank`.

## Cost

`/readyz` fails on the control kernel's nodes while that kernel is down. `/readyz/traffic` does not.
