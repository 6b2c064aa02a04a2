# A sleep or timer from before an upgrade had no trace once a recovery had redone it

**Fixed.** An independent check of the recovery found it.

- **It showed** as "nobody waits for the end of a sleep or wait", with no outcome and no payment, though the key answered 200.
- **The cause.** The trace went on from the first crank that the earlier delivery had caused. In a redo, that one only sets the message aside until its turn.
- **The fix.** A crank that holds its message back does not count, so the trace goes on from the real delivery. Until there is one, the message stays pending.
- **The test.** `an_earlier_trace_goes_on_past_wakes_that_waited_for_their_turns_in_a_redo`.
- **The cost.** None.
