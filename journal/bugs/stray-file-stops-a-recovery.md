# A stray file in `snapshots/` stopped a recovery

- **Found by** an independent check of typed files.
- **It showed** on a backup that had passed through a Mac, which leaves `._NAME` beside each file.
- **Cause.** Every name that ended in `.json` was read as a snapshot.
- **Fix.** Only a name that could be a snapshot's id counts.
- **Test.** `recoveries::files_that_other_programs_leave_are_no_snapshots` in `audit/tests/replay`.
- **Cost.** None.
