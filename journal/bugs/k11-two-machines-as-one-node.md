# Replaced disks that are a majority by themselves, and hear nobody else, still serve

**Open.** This is K11, which a review found. No fix is possible.

Such disks see exactly what a healthy majority sees behind a cut link, or after a power cut, and that must serve. Whatever told the two apart would have to reach them, and by assumption nothing does.
A lease from outside would do it, but then a healthy majority would stop whenever the lender is down.

Whatever does reach them stops them. They [stay shut](k126-old-majority-goes-on.md) if another node or the shared store knows of a later batch, exit if a member knows of their successors,
and [displace no node that answers](../taking-a-place.md).

`folders_that_are_left_behind_and_are_a_majority_by_themselves_do_not_serve` is expected to fail.
