# A rolling restart let an expired text key run again

**Fixed.** An independent check of a record of clients' requests found it.

- **The cause.** A restarted node's index has a brief gap. Four answers of that one node counted as all, and a gap counted as never used.
- **The fix.** [A gap now refuses the call](k113-late-repeat-runs-again.md), and only most of a kernel's indexes together can say that batches are lost.
- **The test.** `an_index_with_a_gap_lets_no_key_run_again_and_says_when_the_gap_is_for_good`.
- **The cost.** That of K113.
