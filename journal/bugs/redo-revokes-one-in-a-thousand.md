# A redo revokes a request without need in one story of a thousand

**Open.** The oracle found it in 2 of the seeds from 10,000 to 12,000, with nothing lost. Both requests were listed in the report. `oracle --recover nothing --seed N --trace` shows each.

- **Seed 10179.** A callee on another kernel is refused a debit and fails, its caller goes on, and the same kernel is called again. The redo does not recall that refusal. By reading: a part forgets its tape once all of it is dropped (`follow_pass`), so its last crank has no draft of that run. A draft must then keep the choices of earlier cranks, but not those of earlier attempts.
- **Seed 11056.** A saga holds amounts side by side at a branch, and the home refuses one. The cause is not known. A workflow's change that is refused only when it is resumed leaves no choice to recall (`note_escrow`), which may be it.
- **The test.** `every_story_is_redone_exactly` is expected to fail.
