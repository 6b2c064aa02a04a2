# What-if called a sound history wrong

- **Found by** an independent check of closes and audits.
- **It showed** as "replay gives hash X, the history Y" with the very module that ran.
- **Cause.** After a rehearsal the real run got a copy of only some fields of its state. It lost `is_tentative`, and waited for a lock that it had passed.
- **Fix.** The whole state of the run is saved and put back. The test also found a false difference: beside holds, an escrow's status is kept apart from a real run's writes, so it is left out of both.
- **Test.** `what_if_with_the_module_that_ran_finds_no_difference` in `audit/tests/explain/stories.rs`.
- **Cost.** None.
