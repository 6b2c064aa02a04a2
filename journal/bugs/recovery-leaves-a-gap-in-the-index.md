# A recovery left a gap in the index of a busy node

- **Found by** `recovered_history::a_recovery_needs_no_store_and_claims_no_empty_place`, which failed twice on a busy machine.
- **It showed** as an old key that could not be looked up until the shared store was back. With a store, the node replayed from a landmark.
- **Cause.** A recovery rewinds the index to its last checkpoint, by dropping whole runs. A checkpoint makes a write due, but a late write put later batches in the same run.
- **Fix.** A run ends at a checkpoint.
- **Test.** `a_rewind_to_a_checkpoint_leaves_no_gap_however_late_the_write_came` in `index/tests/index`.
