# The outside check's rule `named-batch` objected to true reads

**Fixed.** Found by an independent check of the clients' record, on `627c58c1`.

## How it showed

Two reads of one firm named its batch 706, and differed by one trade. Their `batches` named 733 and 735 of the kernel that had settled it in 734.

## Cause

The rule took a whole actor's state to follow from `batch` alone. But a read lays other kernels' decisions over what is stored, and names those kernels in `batches`.

## Fix

A read must have all of any other that is no later by its `batch` and by each of its `batches`. A plain read that leaves a kernel out counts as up to date there.
What any read showed as stored, every later one must show. Two reads of one batch may differ only by trades. The rule's other demands are unchanged.

## Test

A new forgery gives a read old `batches` as its excuse for lacking a stored trade, and the rule objects.

Once, 400 reads of a real record were spoilt at random. Both rules objected to the same 210. The old one objected to one more, in which a read with `batches` had gained a trade.
For the case above the new rule is silent, and it objects if both reads name 735.
