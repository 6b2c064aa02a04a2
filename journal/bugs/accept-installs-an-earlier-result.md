# `--accept` installed the result of an earlier run that had no store

**Fixed.** An independent check of recoveries found it. A first run without the store named a gap. A second with it named none and had the same hash, but the nodes installed the first, whose store inherited nothing.

- **The cause.** A generation's id did not depend on the stores, so the second run took the first one's files for its own.
- **The fix.** It depends on the nodes' stores, and on how many of those were read.
- **A source that gains old history** between two runs was still taken for the same. So the hash of a recovery in place now covers the gaps that its report names. To send the files again under the same id was no option: a node would count a half-replaced folder as whole.
- **The tests.** `a_run_that_has_the_store_again_is_not_taken_for_one_without_it` and `a_run_whose_source_has_gained_old_history_is_not_taken_for_the_one_before`.
