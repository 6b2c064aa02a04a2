# A vouch gave a kernel two leaders, and the empty one won

Reproduction: `vouch-splits-brain`

Found by the review of `72f2b53`.

## How it showed

Two of three voters were cut off and went on serving. On the other side one wiped voter and one newcomer were vouched for, and elected a leader too.

## Cause

They were two of the three wanted nodes, and blank replicas took those for the voters.

## Fix

A replica acts on a vouch only if a majority of the voters that the furthest log names were vouched for too. That log may be old, or there may be
none. So the nodes that did not answer must also be too few to make a majority of any list of voters that the cluster map allows: no more than those
that did answer and neither join nor leave.

## Test

The simulator's story `vouched_minority`, which was seen to fail without the fix.

## Cost

- Formats: a replica's testimony says whether it was vouched for, and for which era.
- While a kernel moves, a vouch may need an empty node at the address of a dead one, though most of the true voters answer.

## Independent check

The fix was read, and the reproduction was run again on a very busy machine, after the later changes to vouching. It is gone.
