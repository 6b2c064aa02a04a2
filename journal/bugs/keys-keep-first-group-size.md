# A true export failed its audit after `crank replicas` had made the groups smaller

**Fixed.** An independent check of backups found it.

**Cause.** `crank history keys` wrote the least size of a group only into a new file. So after a change from five replicas to three, two signatures were still too few.

**Fix.** Each run lowers that size to what it sees. The signers must still be a majority of a group that the file knows for that time.

**Test.** `archive::kept_keys_follow_a_group_that_is_made_smaller`, which failed without the fix.

**Cost.** None.
