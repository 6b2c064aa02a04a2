# Work for an actor that was destroyed before `crank rules 3` changes a successor that is made afterwards

**Fixed in part.** An independent check of the switch of rules found it.

**Cause.** The kernel remembered only the destroys that came after the switch.

**Fix.** It also notes each name that another's message gives its first state (`tasks/turnover.rs`). An old undo fails there. So does an old handler, if the manifest says that the type needs a constructor.

**Test.** `an_old_undo_reaches_its_own_actor_and_no_successor`, on data that the old programs wrote. The code is still needed, since `crank upgrade` makes that very switch.

**Cost.** Up to 262,144 more small records on a kernel that has run under earlier rules. An old undo of a call to another server finds no state, and so may stall its request, if its actor had none at the switch and has been given some since.

**What remains.** What follows is [no proof](../second-reading-of-the-tests.md#known-issues-that-became-assumptions) that it must. Rules 2 kept no trace of a `destroy`.

- A handler whose actor was destroyed is stored just like one that waits for the first actor of its name, such as a deal that waits for its verdict. The second must go on, since an upgrade fails no request (D143). So the first does too. Only the manifest of a type with an escrow says whether it has a constructor.
- Old undos may lie on any kernel for any time, and memory is bounded (D88). So only the first 262,144 new actors of a kernel are noted.

To rule both out, let the tasks from before the switch end before a name is used again. `an_old_handler_whose_actor_was_destroyed_before_the_upgrade_reaches_no_successor` is expected to fail.
