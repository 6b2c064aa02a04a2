# A failed read made a restore take the history from before a recovery

**Fixed.** An independent check of the operator's tools found it. With an error of S3 under `generation-1/`, it kept 10 of 100 requests, and exited with 0.

- **The cause.** A failed read counted as a missing folder.
- **The fix.** It is an error now (`cli/src/stored_history.rs`).
- **The test.** `a_generations_store_counts_only_once_it_is_filled_and_is_never_passed_over_in_silence`.
