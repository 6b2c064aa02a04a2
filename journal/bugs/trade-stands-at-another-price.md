# A redone trade stood with other amounts

- **Found by** an independent check of recovery.
- **It showed** when a transaction read what a lost request had set, and its answer did not name the amounts.
- **Cause.** The redo compared only answers.
- **Fix.** It compares a digest of all dealings: answer, amounts, calls, replies, messages and timers. A request that differs is revoked. One that only stores other values is listed in `differing`.
- **Test.** `redo_effects::a_request_is_taken_back_whole_if_a_step_has_read_what_a_lost_one_wrote` and `one_that_only_stores_another_value_stands_and_is_listed` in `kernel/tests/kernel`.
- **Cost.** None.
