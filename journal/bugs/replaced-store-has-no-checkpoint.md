# A replaced store could not be restored from

**Fixed.** An independent check of recoveries found it. With `--landmark-every` above 1, a store that replaced a lost one had no checkpoint until the next landmark, and with 0 never. A recovery from it failed for lack of batch 1.

- **The cause.** Only landmarks were sent, as if they only saved time. After a gap, one is needed to run anything.
- **Of the same kind.** Nodes that still ran when the new store got its id sent landmarks without the pieces that the lost store had. Later landmarks trusted those.
- **The fix.** After a gap, the leader sends its current checkpoint with every piece (`uploader/fresh_start.rs`).
- **The cost.** While a store has a gap, each replica sends the kernel's whole state once after its start, when it first leads.
- **The tests.** The last three in `storage/tests/archive/unsent_gaps.rs`.
