# A change that its caller reverses by hand is taken back again when that caller fails

**Open.** An independent check of undo found it, and no fix has landed.

K24. The request is `stalled` and listed. The kernel cannot know that one call was meant to reverse another, and to withhold undos after any call that has none would keep refunds from customers.
The sum is right if the second call has an undo too, or if the caller answers `Undone`.
