# A replica that leaves a node with a full disk leaves its history there

Reproduction: `storage/archive::given_up::an_erasure_that_found_no_room_ends_once_there_is_some`, and `cargo xtask sim --seed 1799417900008246 --trace` at 3f95ea55

Found by the simulator.

## How it shows

The seed fails with "the healed cluster does not recover", though every replica serves and every client has its answer. At 1.32 s node 6 is dismissed from kernel 3 while its disk
is full. Its archive says "no room to write to the archive; will try again", reports `Erased`, and never tries again. The simulator demands that a former member's history be gone.
Seed 1799417900009039 shows the same on node 4, at 4.43 s.

No answer is wrong and nothing is lost. The files take room on a disk that is short of it.

## Cause

`Archive::erase` deleted the checkpoint, set aside the segments that may be last copies, and then deleted the history. Setting aside takes room. Without any, it kept the history and
reported `Erased` all the same. The order was given again only at the next start, and a retired replica sent its archive no ticks.

Repeating the order would not have been enough. The first attempt had deleted the manifest, so to a second one every segment lay beyond the checkpoint, and all would have moved to `given-up/`.

## Fix

The pieces are deleted first, and the manifest only once the segments have been set aside. So a later attempt, also after a restart, knows which segments had joined. A retired replica goes on
sending ticks, and each tries again.
