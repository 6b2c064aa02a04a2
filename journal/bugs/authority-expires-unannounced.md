# An intermediate authority expires with no warning

**Fixed.** Found by an independent check of what users do.

## How it showed

An operator's own authority ran out, and shut out every client. The metric had said that 30 days were left.

## Cause

Only the node's own certificate was looked at.

## Fix

The metric, its alert and `crank status` go by the first certificate of the chain to expire. A node warns at each renewal that outlasts the authority, and one that has expired is not adopted. Nodes and `crank` go on trusting it, so that the operator can still see and stop the cluster.

## Test

`an_adopted_authority_ends_what_it_signs_and_is_refused_once_it_has_expired`.
