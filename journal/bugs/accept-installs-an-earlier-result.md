# `--accept` installed the result of an earlier run that had no store

**Fixed** for the store. An independent check of recoveries found it. A first run without the store named a gap. A second with it named none and had the same hash, but the nodes installed the first, whose store inherited nothing.

- **The cause.** A generation's id did not depend on the stores, so the second run took the first one's files for its own.
- **The fix.** It depends on the nodes' stores, and on how many of those were read.
- **What is left.** A `--from` source that gains only old history between two runs is still taken for the same. Give it under another name.
- **The test.** `a_run_that_has_the_store_again_is_not_taken_for_one_without_it`.
