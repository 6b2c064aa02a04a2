# A replica that leaves a node with a full disk leaves its history there

Reproduction: `storage/archive::given_up::an_erasure_that_found_no_room_ends_once_there_is_some`, and `cargo xtask sim --seed 1799417900008246 --trace` at 3f95ea55

Found by the simulator.

## How it shows

The seed fails with "the healed cluster does not recover", though every replica serves and every client has its answer. At 1.32 s node 6 is dismissed from kernel 3 while its disk
is full. Its archive says "no room to write to the archive; will try again", reports `Erased`, and never tries again. The simulator demands that a former member's history be gone.
Seed 1799417900009039 shows the same on node 4, at 4.43 s.

No answer is wrong and nothing is lost. The files take room on a disk that is short of it.

## Cause

`Archive::erase` deletes the checkpoint, sets aside the segments that may be last copies, and then deletes the history. Setting aside takes room. Without any, it keeps the history and
reports `Erased` all the same. The order is given again only at the next start, and a retired replica sends its archive no ticks (`Replica::tidy`). The rule is older than format 6.

## Why repeating the order is not enough

This is from reading the code, and was not run. The first attempt has deleted the manifest, so to a second one every segment lies beyond the checkpoint, and it moves them all to `given-up/`.
That would satisfy the simulator, which looks only in `history/`, and free no room. A restart does the same today.

A fix must remember, until the erasure has ended, which segments the checkpoint had joined, and the replica must go on prompting its archive until then. The test demands both an empty history
and that only the one unjoined segment is set aside. Both seeds wait in `crates/sim/failed-seeds.txt`.
