# A TypeScript constructor that adjusts its rows runs out of fuel

**Fixed in part.** An independent check of the fix of [scratch-state-writes-real-rows](scratch-state-writes-real-rows.md) found it, and that file has its cause and fix. The test is `rows_in_memory_are_not_sorted_anew_for_each_page`. The reproduction's 500 rows fit, and so do 1,000, but a constructor still has less fuel for rows than it had.
