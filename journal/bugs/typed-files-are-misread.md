# Slips in operators' files were taken in silence, or refused without their cause

They were found by trying files as users save them.

| Slip | Now | Test |
|---|---|---|
| A secret's name twice; a no-break space or an accent in its value | Refused, with the name and the character's place | `a_slip_in_the_file_is_named` |
| Spaces around the `=` of `app = ORIGIN` | Read as meant | `a_secret_is_filled_in_only_for_its_own_app_and_server` |
| `${firm}` or `{ firm }` in a rule | Refused | `rules_that_would_mislead_are_refused` |
| `data-dir` beside `data_dir`; a bad value in a node's TOML | Refused, with the file and the key | `a_key_that_comes_twice_or_has_a_bad_value_is_named` |
| Assertions of over 128 KiB | DuckDB reads the query from a file, and not from an argument | `a_query_may_be_longer_than_an_argument` |
