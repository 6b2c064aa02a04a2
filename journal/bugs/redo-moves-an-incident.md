# A redo can move an incident, which is then open again

**Open.** Found by an independent check of the recovery.

**How it showed.** A forward to the nearest part of a split actor stalls, and an operator's `retry` refunds. After a recovery the incident is on another kernel, with another number, and is open. The `retry` is dropped with "no open incident". The report lists it under `commands`, and its refund under `calls`, but `differing` lacks the request.

**Cause** (by reading). A redo need not split an actor when the first run did, so its nearest part may be another. An incident's number is recalled only on the kernel that gave it, and a command is given again to its first kernel.

**To try.** Name a command's incident by its step, as the log does for numbers, and give the command to whichever kernel has that incident now. This has not been attempted.

**Test.** `an_incident_stays_closed_though_its_task_now_runs_at_another_part` is expected to fail. It has the split in a lost batch.
