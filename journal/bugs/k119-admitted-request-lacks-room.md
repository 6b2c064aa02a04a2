# K119: an admitted request can fail for lack of room

**No bug.** An independent check of the documents objected that [the proof](own-flood-fails-a-request.md#what-no-fix-can-reach) assumes that tasks stay in memory.

It assumes only that room is finite. Tasks on disk would raise the number at which some must fail, and would then fill the disk, which stops every principal. A method that declared its need would fail in the same way
when it needed more, and its room would have to be kept on every kernel. So that is the proof's fourth case.

The request is undone as after any failure, and only one whose principal, method and actor are all over their shares can fail. The manual states the limit, and the tests in `kernel/quotas` guard it.
