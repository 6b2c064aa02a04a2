# A key from before the upgrade from format 5 could not be looked up (K76)

**Fixed** for format 6, whose [index is handed over](../handing-an-index-over.md). What follows still holds for format 5. [A trial of the package](../package-trial.md) found it. No answer is wrong: the look-up says 410 `not_indexed`, and never 404.

- **The cause.** The index begins at the upgrade.
- **The fix.** If no index can tell, the kernel is asked. So a call that has ended is found for as long as a repeat would get its answer. The same holds for lost batches.
- **What is left.** Format 5 stored no answers beyond the key window. They come only from a replay under its rules, which this program does not have. [`crank trace --key`](earlier-key-cannot-be-traced.md) runs the old program for that, and reads all of a kernel's earlier segments, which no node could do for each unknown key.
- **The test.** `a_key_that_was_forgotten_before_the_upgrade_is_found_and_never_runs_again`.
- **The cost.** One more read for such a look-up.
- **Expected to fail,** for what is left: `a_key_that_format_5_has_forgotten_can_be_looked_up`.
