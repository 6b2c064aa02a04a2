# A key from before an upgrade seems to have two principals

Found by `a_task_of_format_5_ends_after_three_upgrades_and_the_whole_history_replays`, in one run of several.

**How it showed.** `crank trace --key` refused a key of format 6, and asked for one of two principals. The second was a few bytes of its batch's head.

**Cause.** Attempts of an earlier format are found by their bytes, and the bytes before a request can read as a longer principal. The command counted principals before the earlier program had confirmed them.

**Fix.** Only principals whose requests that program finds are counted. A false one costs a search of the rest of that format's history.

**Test.** `bytes_that_only_look_like_a_principal_do_not_make_a_key_ambiguous`.
