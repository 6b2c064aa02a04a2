# What-if did not try a busy actor's code

- **Found by** an independent check of closes and audits.
- **It showed** as `--check` passing a module that booked 20 payments wrongly.
- **Cause.** The root that a request had moved to ran with no rehearsal.
- **Fix.** Every run of a root goes through `rehearse_root`. A message or call that only the candidate would take counts as skipped, and a callee is held to the candidate's rules of access.
- **Test.** `what_if_finds_a_planted_change_wherever_it_would_have_shown` in `audit/tests/explain/stories.rs`.
- **Cost.** None.
