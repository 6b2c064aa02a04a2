# The retry of a destroyed actor's failed timer debits its successor

**Fixed.** An independent check of [the fix for undos](undo-hits-successor.md) found it.

A new firm went from 5,000 to 4,900 when an operator retried a dead letter of the old one. Only the retry of an undo named its actor's life.

**Fix.** Under rules 3 so does the retry of any dead letter that an actor wrote to itself.

**Test.** `the_same_goes_for_the_retry_of_a_timer_that_has_failed`.
