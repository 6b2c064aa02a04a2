# The retry of an incident from before `crank rules 3` changes a successor

**Fixed.** An independent check of the switch of rules found it.

A failed undo or timer was still listed at the switch. Its actor was then destroyed and opened anew, and `retry` credited or debited the new one.

**Cause.** Only an incident that is made under rules 3 keeps premises, and a retry with none went to whoever had the name.

**Fix.** The kernel notes where the switch lies among the numbers of its incidents. The retry of an older one has the premise of [any old undo](old-undo-hits-successor.md).

**Tests.** `the_retry_of_an_old_incidents_undo_does_not_reach_a_successor` and `nor_does_that_of_an_old_timer`. Without the fix, each successor lost 100.
