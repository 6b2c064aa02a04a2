# Work for an actor that was destroyed before `crank rules 3` changes a successor that is made afterwards

**Fixed in part.** An independent check of the switch of rules found it.

**Cause.** The kernel remembered only the destroys that came after the switch.

**Fix.** It also notes each name that another's message gives its first state (`tasks/turnover.rs`). An old undo fails there. So does an old handler, if the manifest says that the type needs a constructor.

**Tests.** `an_old_undo_does_not_reach_an_actor_that_was_made_after_the_switch` and `nor_does_an_old_handler_of_an_escrow_that_needs_a_constructor`. Without the fix, both successors were changed.

**Cost.** Up to 262,144 more small records on a kernel that has run under earlier rules. An old undo of a call to another server finds no state, and so may stall its request, if its actor had none at the switch and has been given some since.

**What remains, and why no fix is possible.** Rules 2 kept no trace of a `destroy`.

- A handler whose actor was destroyed is stored just like one that waits for the first actor of its name, such as a deal that waits for its verdict. The second must go on, since an upgrade fails no request (D143). So the first does too. Only the manifest of a type with an escrow says whether it has a constructor. `but_not_for_a_second` is expected to fail.
- Old undos may lie on any kernel for any time, and memory is bounded (D88). So only the first 262,144 new actors of a kernel are noted.

To rule both out, let the tasks from before the switch end before a name is used again.
