# A change with a deadline was paid from a hold that its transaction no longer used

- **Found by** an independent check of the core, with no fault.
- **It showed** as a bill of "100 by the deadline, or else 120" that was booked as paid on time, with funds that came 3 s late. And a debit passed an older waiter, after a callee's debit had been dropped.
- **Cause.** A transaction keeps its holds when a callee fails, and for a second pass. A change that such a hold covered was never shown to the home.
- **Fix.** The unused part of a hold counts as free while the home decides a debit with a deadline. The holds note each such debit that was let through, so a rerun is not judged twice.
- **Tests.** In `cut_offs.rs`: `a_change_that_was_refused_is_not_made_in_a_second_pass_from_what_the_first_has_held` and `a_debit_that_was_dropped_does_not_let_a_change_pass_the_line`.
