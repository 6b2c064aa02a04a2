# A replaced disk that was put back opened a kernel without its confirmed batches

Reproduction: the test below. An independent check of [two-machines-one-node](two-machines-one-node.md) found it.

## How it showed

Node 3's disk was replaced, and its successor helped node 1 to commit while node 2 was down. Then node 1's disk and the successor were lost,
and node 3's first disk was put back. The kernel served again without a word, and a confirmed firm was gone.

## Cause

A disk that took its place back was treated as an old copy, whose replicas say that they are whole. But this disk was known to have had a
successor, so it could not speak for what the node had promised.

## Fix

Before its return is saved, each of its logs is marked as damaged. It is then as good as an empty disk until it has caught up, except that
a vouch keeps what it holds.

The mark is needless where the successor never joined. But nobody can tell: a successor joins on its witnesses' answers, and they need not hear of it.

## Test

`members::a_replaced_disk_that_is_put_back_cannot_say_that_nothing_was_lost`, which was seen to fail without the fix.

## Cost

Once an empty disk has run in its place, a lost disk that is found again no longer opens a shut kernel by itself. An operator must vouch, which
then loses nothing. `a_lost_disk_that_is_found_again_lets_a_vouch_lose_nothing` is the earlier test of that case, with the vouch added.

## Independent check

By reading, the cost is needed: the two tests leave the same disks, with and without a batch that only the successor and a lost disk held.
`crank status` said `shut` without naming the remedy, and now names `crank vouch`.
