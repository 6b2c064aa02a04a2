# The test of an upgrade with a gap failed once

**No bug.** `a_secure_folder_with_a_gap_in_its_history_is_upgraded_once_that_is_accepted` deleted each node's first segment, and the upgrade once found no gap. That folder was not kept.

A node that has just joined fetches earlier segments later. Its first one was then not the others' first, so every segment still had a copy, and there was no gap. Since 94113f37 the test waits until all have the same one.
It now also forces that case: with one copy left, the upgrade passes, and with none it is refused. That this was the case in the failed run is inferred.
