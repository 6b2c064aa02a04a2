# `crank sql` took columns from its folder's name

- **Found by** an independent check of reports.
- **It showed** with `kernel=7` in `TMPDIR`, which put every actor on kernel 7. Brackets failed every query.
- **Cause.** DuckDB reads `NAME=VALUE` in a path as a column, and the path as a pattern.
- **Fix.** Partitioning is off, and the path is escaped.
- **Test.** `the_name_of_the_folder_is_no_data` in `cli/src/sql/duckdb.rs`.
- **Cost.** None.
