# A restore made the old cluster's certificates good again

Reproduction: none but its test. It is a sibling of `restore-revives-revoked-tokens`.

Found by an independent check of [restore-revives-revoked-tokens](restore-revives-revoked-tokens.md).

## How it showed

A seed heard a certificate that was made for node 2 of another cluster with the same authority as its own node 2.

## Cause

A certificate named a node's number and nothing more. A restored cluster has the old authority, forgets all removals, and gives out the same numbers.

## Fix

A certificate also names the id of its cluster, which is new after a restore. Both ends of a connection between nodes check it, unless the other has the authority's key.

## Test

`a_certificate_from_before_a_restore_makes_no_member`. It failed with the check taken out.

## Cost

A node's certificate has one more name, `cluster-ID.crank.invalid`. One that lacks it is replaced when its node starts, which takes a seed.

## Independent check

By reading only, and only the questions about the map: an answer counts only if its certificate names this cluster.
