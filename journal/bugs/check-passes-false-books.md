# `crank snapshot tuesday --check --keys keys.json` says "the tables follow from the history, which a majority has signed" of folders whose books are false

**Open.** An independent check of feeds and closes found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/feeds/check-passes-false-books.py) is expected to fail.

`crank snapshot tuesday --check --keys keys.json` says "the tables follow from the history, which a majority has signed" of folders
whose books are false. Nobody needs a key for it: copying files is enough.

1. One more file, `balances/.parquet`. The manual's query, `'tuesday/balances/*.parquet'`, reads it, and finds 2,700 cash where there is 2,000.
2. Monday's tables, with Monday's `kernels` in Tuesday's `snapshot.json`. The check vouches for them under Tuesday's id, though the
   signed history in that very folder ends later, and a receipt for Tuesday's transfer passes beside them.

Promises: N178 (`--check` recomputes every row), N193 and D94.
Takes: whoever can write to the folder between the close and the auditor.
Causes: 1. crates/audit/src/snapshot/tables.rs, `check_snapshot`, drops names whose `extension()` is not `parquet`, and `.parquet` has none.
2. crates/cli/src/snapshot.rs, `check`, trusts `snapshot.json`, which nobody has signed. Its `id` and `time_ms` are not compared with the batches' times.
Control: the true folder passes, and one with a file `extra.parquet`, or with Monday's tables alone, fails.
