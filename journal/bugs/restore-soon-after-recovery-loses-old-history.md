# A restore soon after a recovery lost old history

**Fixed in part.** An independent check of the operator's tools found it. It kept 157 of 400 requests that the store held, with no warning. A second recovery with `--from` did the same (second-recovery-ignores-the-earlier-store).

- **The cause.** After a recovery the nodes send all history to a new folder of the store, the oldest first. Readers took the last folder, filled or not.
- **The fix.** A generation's folder counts once every kernel has come as far there as in the one before. Until then that one is read, and the export is short or the report warns. It costs two reads for each kernel and generation.
- **What is left.** What is confirmed while the folder fills is not in the store, and a recovery without `--from` reads only the present folder. Both end once a generation refers to the earlier one's segments, and does not copy them.
- **The test.** `a_generations_store_counts_only_once_it_is_filled_and_is_never_passed_over_in_silence`.
