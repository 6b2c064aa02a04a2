# Old code forwards a row, and the copy lacks its new fields

**Fixed.** A reading of [the check of copies](k2-copy-drops-new-field.md) found it, and a test of the kernel showed it.

**How it showed.** After a rollback, old code forwarded a frozen card to a method that stores it. The call succeeded.

**Cause.** The check looked at the run's messages, and a forward becomes a message only afterwards.

**Fix.** A forward's argument counts as any other message's does. One to a view counts only if a handler awaits the answer, which could be the row.

**Test.** `a_forward_does_not_hide_a_copy`.

**Cost.** Such a forward is now held back, as a call is.
