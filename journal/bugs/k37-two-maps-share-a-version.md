# Two cluster maps shared a version for good

**Fixed.** This is K37, which a review found by reading.

## How it showed

The control kernel went on from old disks, or was vouched for twice in one second, while the only nodes with a newer map were away. Those kept facts that nobody else had, revocations among them, and missed others.

## Cause

Copies exchange only what lies beyond a version, so nothing ever compared what lies below.

## Fix

A node that has started or been out of touch compares its whole map with the registry. Whatever differs is written anew under the next version, which every copy then fetches.
The registry's word stands, but no removal, revocation or switch of rules is taken back. Of two machines that were given one number, [only one is heard](../taking-a-place.md).

## Test

`maps_that_share_a_version_become_one_and_lose_no_revocation`.

## Cost

One read of the whole map after each start. The maps differ for about five seconds after the node's return.
