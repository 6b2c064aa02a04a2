# After a full disk, `snapshot`, `history keys` and `history parquet` could not be run again

- **Found by** an independent check of the operator's tools.
- **Cause.** Each left an empty file or half a table, which the next run refused.
- **Fix.** Each writes under another name, and renames what is whole.
- **Test.** `tables_that_fail_midway_leave_nothing_and_can_be_written_again`. The two small files have none.
- **Also.** A snapshot from before an upgrade was called damaged or another cluster's. The error now names the upgrade.
