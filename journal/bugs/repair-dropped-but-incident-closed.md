# A recovery dropped a repair, but closed its incident

- **Found by** an independent check of recovery.
- **It showed** when both commands lay beyond the cut. The payment stayed half made, with no incident to mend it by.
- **Cause.** The repair was refused in the redo, and the close did not depend on it.
- **Fix.** Repairs are redone at their moments, and incidents keep their numbers. A close is dropped and listed if a repair before it has not succeeded again.
- **Test.** `redo_effects::a_repair_and_the_close_after_it_are_redone_wherever_their_incident_was_opened` in `kernel/tests/kernel`.
- **Cost.** None.
