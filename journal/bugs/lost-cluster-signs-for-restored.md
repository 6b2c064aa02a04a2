# The disks that a restore had replaced could still sign an export as today's

**Fixed.** An independent check of backups found it.

**How it showed.** After a restore and `crank history keys`, the old disks were started, took a call that the live cluster never saw, and were exported. `crank replay --keys` passed that as all until now, against N195.

**Cause.** The keys file dated groups, which are sets of node numbers, and never a key. A restored cluster numbers its nodes from 1 again, and a new disk keeps its node's number too.

**Fix.** The file notes when it saw a node's key replaced. Such a key signs only for an end and batches from before that, as a former group does.

**Test.** `replaced_keys_sign_only_for_batches_and_an_end_from_before_the_auditor_saw_their_successors`, which failed without the fix.

**Cost.** The keys file has the new member `replaced`. Earlier files are read as they are, and gain it at the next `history keys`.
