# A seed with an empty disk took its map from a removed node

Reproduction: none but its test. `removed-node-comes-back` had left it open.

Found by an independent check of [removed-node-comes-back](removed-node-comes-back.md).

## How it showed

While no other seed answered, a wiped seed joined through a node that had only a certificate and a join secret that had been replaced. That is all that the thief of a removed
node has. Every node believes a seed, so a forged map would then have spread.

## Cause

A seed without a map cannot know who was removed, so it believed any certificate, after giving the other seeds five seconds.

## Fix

There is something that a member has and the thief lacks: the current join secret, which members show already when they call on a seed. A welcome counts only from a holder of the
authority's key, or from a node that has called with the current secret. Any call still keeps the seed from founding a second cluster. The wait of five seconds is gone.

## Test

`a_wiped_seed_takes_its_map_only_from_a_holder_of_the_key_or_the_current_secret`. On the programs from before the fix, the seed joined.

## Cost

If every seed with the key is wiped or down, one member must have the current join secret. The seed's log says so.

## Independent check

By reading only. No way was found for a caller with only a certificate to be believed. It can still keep a wiped seed from founding a cluster, which costs time alone.
