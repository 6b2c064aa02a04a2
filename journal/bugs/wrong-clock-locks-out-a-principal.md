# One wrong clock locked a principal out for hours

Reproduction: `wrong-clock-locks-out-a-principal`

## How it showed

A principal was revoked through a node whose clock was three hours ahead. No new token of that principal worked for three hours.

## Cause

One node's clock dated the revocation, and one seed's clock dated each token. A token from a seed whose clock was ahead outlived a revocation likewise.

## Fix

Both are dated by the median of the clocks of the nodes that are asked about the map. When only two answer, the later counts, since a revocation must not miss.

## Test

`a_wrong_clock_dates_neither_a_revocation_nor_a_token`. It failed with the node's own clock.

## Cost

A revocation takes a round of questions, which lasts 1.2 seconds if a replica of the control kernel is silent.
